// The reviewer's page. The address holds the search: each control changes the address, and the page follows it.

import { call, fromJson, pageAfter, toJson } from "./api.js";
import { showCost } from "./cost.js";
import { button, byId, element, hint, number, oneAtATime, openDialog, plural } from "./dom.js";
import { askToExport } from "./export.js";
import { clearFacets, showFacets, showFilters } from "./facets.js";
import { conditionsOf, withholdingsOf } from "./filters.js";
import { caption, layoutOf } from "./layout.js";
import { keptCollection, restoreForm, watchForm } from "./outdated.js";
import { doubtsAboutValues, hasSetOfHits, plan, windowOf } from "./query.js";
import { explainSearchBoxError, looksLikeExpression, showExpansions, showReading } from "./reading.js";
import { hasFieldsToCode, loadRights, mayCode } from "./rights.js";
import { hasUnsaved } from "./saving.js";
import { addRows, markSelected, redrawRow, showTable } from "./table.js";
import { askForField, askToTagAll, beginTypingTag, pressTagKey } from "./tagging.js";
import { hideViewer, scrollText, showDocument, stepMark } from "./viewer.js";
import { planWithholding } from "./withholding.js";

// These fields of a query are set by clicks, and have no control in the form.
const CLICKED_FIELDS = ["pick", "sort", "descending", "seed", "size", "like", "withhold", "withhold_families", "withhold_groups"];
const PLACEHOLDERS = {
  rerun: "A receipt's search is shown. Type here to begin another",
  standard: 'Words, or a Boolean search such as "price fixing" OR (bid W/5 rig*)',
  dtsearch: "A dtSearch expression, such as price fixing or bid w/5 rig*",
  meaning: "A sentence that describes what you are looking for",
  hybrid: "A sentence, with the names and terms that matter",
};
const SCOPE_KINDS = ["keyword", "integer", "boolean"];

export const attempt = oneAtATime(byId("search"), byId("search-error"));

let layouts = [];
// The layout of the chosen collection.
export let layout = null;
let query = new URLSearchParams();
// What is on the page. Its request names its snapshot, so later pages, counts and exports read the same one.
let shown = null;
// Cancels the requests for facets and expansions, which are sent after the hits have arrived.
let counting = new AbortController();
// While a step waits for the next page, this holds the keys that are pressed. They are meant for the next document.
let typedAhead = null;
// What the form said when it last described the search.
let searched = null;
let isPointerDown = false;

const typedFields = () => [...new FormData(byId("query"))].map(([name, value]) => [name, value.trim()]).filter(([, value]) => value);
const noteAnswered = watchForm("search-outdated", typedFields);

async function loadCollections(signal) {
  const [{ collections }] = await Promise.all([call("v1/collections", undefined, signal), loadRights(signal)]);
  if (collections.length === 0) {
    if (!signal?.aborted && byId("cluster").hidden) showFirstSteps();
    throw new Error("There is no collection yet.");
  }
  // The first one is shown by default, so those that can't be searched come last.
  const isShut = ({ state }) => ["closing", "closed", "opening"].includes(state);
  const ordered = collections.toSorted((a, b) => isShut(a) - isShut(b));
  layouts = ordered.map(layoutOf);
  const option = ({ name, state = "open" }) => new Option(state === "open" ? name : `${name} (${state})`, name);
  byId("collection").replaceChildren(...ordered.map(option));
  chooseCollection((layouts.find(({ name }) => name === layout?.name) ?? layouts[0]).name);
}

// For a page that is opened first, perhaps by a reload.
export async function loadForm(formId, signal) {
  await loadCollections(signal);
  if (!hasCollection(keptCollection(formId))) return;
  chooseCollection(keptCollection(formId));
  restoreForm(formId);
}

const hasCollection = (name) => layouts.some((it) => it.name === name);

function showFirstSteps() {
  for (const id of ["search", "terms", "batch", "where"]) byId(id).hidden = true;
  byId("first-steps").hidden = false;
}

function layoutNamed(name) {
  const found = layouts.find((it) => it.name === name);
  if (!found) throw new Error(`There is no collection “${name}”, or this key may not read it.`);
  return found;
}

function chooseCollection(name) {
  if (layout === layoutNamed(name)) return;
  layout = layoutNamed(name);
  byId("collection").value = name;
  byId("meaning-label").hidden = byId("hybrid-label").hidden = !layout.model;
  byId("scope-label").hidden = !SCOPE_KINDS.includes(layout.kinds[layout.scope]);
  byId("scope-label").firstChild.textContent = `Scope: one ${layout.scope}`;
  const { family } = layout;
  const others = layout.ofKind("keyword").filter((it) => it !== family).map((it) => new Option(`Same ${it}`, it));
  byId("families").replaceChildren(new Option("Hits only", ""), ...(family ? [new Option("With families", family)] : []), ...others);
  byId("collapse").replaceChildren(new Option("document", ""), ...layout.ofKind("keyword").map((it) => new Option(it)));
  showFilters(layout);
  dispatchEvent(new Event("collectionchange"));
}

export function openSearch(fields) {
  // Coming back from another page keeps the result and the reviewer's place in it.
  if (shown && !shown.isRerun && String(fields) === String(query)) fillForm();
  else follow(fields);
}

function follow(fields, snapshot) {
  query = fields;
  byId("search-link").hash = `search?${query}`;
  return attempt(async (signal) => {
    clearResult();
    // A link may name a collection that is newer than the page.
    if (!hasCollection(query.get("collection") ?? layout?.name)) await loadCollections(signal);
    chooseCollection(query.get("collection") ?? layouts[0].name);
    fillForm();
    showChips();
    await search(snapshot, signal);
  });
}

function go(fields, snapshot) {
  if (location.hash !== `#search?${fields}`) history.pushState(null, "", `#search?${fields}`);
  return follow(fields, snapshot);
}

// Searches for what the form says now, after `change` has been made to it.
function revise(change = () => {}) {
  const fields = new URLSearchParams([...typedFields(), ...[...query].filter(([name]) => CLICKED_FIELDS.includes(name))]);
  change(fields);
  if (!(fields.has("like") || (isByVector(fields) && fields.has("q")))) drop(fields, "at_least");
  if (ranksAll(fields) && fields.has("q")) drop(fields, "sort", "descending", "seed", "size", "families");
  return go(fields);
}

// A filter takes effect when the user leaves it. The words in the box wait for Enter.
function applyFilters() {
  const filtersIn = (fields) => toJson(fields.filter(([name]) => name !== "q"));
  return !byId("search").hidden && searched && filtersIn(typedFields()) !== filtersIn(searched) ? revise() : undefined;
}

// Opening a section of the form doesn't leave it.
const applyLeftFilters = () => document.activeElement.matches("[form=query], #query *, aside summary") || applyFilters();

// Makes the form and the hits agree, and then runs an action on the whole result, if its button still offers it.
const onResult = (action) => async ({ currentTarget }) => {
  if (!byId("query").reportValidity()) return;
  await applyFilters();
  if (!shown || currentTarget.disabled) return;
  fillForm();
  action();
};

const isByVector = (fields) => fields.has("like") || ["meaning", "hybrid"].includes(fields.get("read"));

const ranksAll = (fields) => fields.get("read") === "hybrid" || (fields.get("read") === "meaning" && !fields.has("at_least"));

const drop = (fields, ...names) => names.forEach((name) => fields.delete(name));

function fillForm() {
  for (const control of byId("query").elements) {
    const value = query.get(control.name) ?? "";
    if (control.type === "radio") control.checked = control.value === value;
    else if (control.name && control.name !== "collection") control.value = value;
  }
  byId("words").placeholder = shown?.isRerun ? PLACEHOLDERS.rerun : (PLACEHOLDERS[query.get("read")] ?? PLACEHOLDERS.standard);
  byId("words").readOnly = query.has("like");
  byId("families").disabled = ranksAll(query);
  byId("at-least").hidden = !isByVector(query);
  searched = typedFields();
  noteAnswered(searched);
  dispatchEvent(new Event("formchange"));
}

// Every condition gets a chip above the table, so that a filter in a closed section can't be overlooked.
function showChips() {
  const chip = ({ label, fields, id = "" }) => {
    const remove = () => revise((it) => fields.forEach((field) => it.delete(...field)));
    return button([element("span", {}, label), "×"], remove, { className: "chip", title: `Remove “${label}”`, id });
  };
  const own = (name, label, ...more) => query.has(name) && { label: `${label} ${query.get(name)}`, fields: [name, ...more].map((it) => [it]) };
  const chips = [
    query.has("like") && { ...own("like", "Like"), id: "like" },
    own("match", "Must also match:"),
    own("at_least", "A score by meaning of at least"),
    own("collapse", "Only the first hit for each"),
    own("new_since", "New since snapshot"),
    own("snapshot", "As of snapshot"),
    own("drawn_at", "Until the next search, as of snapshot"),
    query.has("among") && { label: "Until the next search, only the hits that withholding has left", fields: [["among"]] },
    own("seed", `A sample of ${query.get("size")} with the seed:`, "size"),
  ];
  byId("chips").replaceChildren(...chips.filter(Boolean).map(chip));
  const conditions = conditionsOf(query, layout);
  byId("chips").append(...[...conditions, ...withholdingsOf(query, layout)].map(chip));
  if (conditions.length > 0 && query.has("families")) byId("chips").append(hint("Filters choose the hits. Their relatives come along regardless."));
}

// This runs before each search, so that a failed one doesn't leave the previous hits on the page.
export function clearResult() {
  shown = searched = null;
  counting.abort();
  counting = new AbortController();
  byId("results").hidden = byId("notice").hidden = true;
  byId("chips").replaceChildren();
  showReading();
  clearFacets();
  hideViewer();
}

async function search(snapshot, signal) {
  const began = performance.now();
  const planned = await plan(query, layout, snapshot, signal);
  const answering = pageAfter(planned.collection, planned.request, undefined, signal);
  const answer = await (planned.expression && !planned.explained ? answering.catch(explainSearchBoxError) : answering);
  show(planned, answer, `Exact, in ${number(Math.round(performance.now() - began))} ms`);
  showReading(planned.said, planned.expression);
  showExpansions(shown, counting.signal);
  doubtsAboutValues(shown, conditionsOf(query, layout), counting.signal).then((doubts) => byId("chips").append(...doubts.map(doubt)), () => {});
  const onPick = (pick) => revise((fields) => fields.has("pick", pick) || fields.append("pick", pick));
  // Rank fusion has no facets, since it sees only the best of the matches.
  if (answer.count > 0 && !isHybrid(shown.request)) showFacets({ ...shown, onPick, signal: counting.signal }, layout);
}

const isHybrid = ({ text, vector }) => text !== undefined && vector !== undefined;

const doubt = (text) => element("div", { className: "warning", role: "alert" }, text);

// No receipt has the size of its sample, so that is taken to end with the last page that follows on from the first.
function sampleIn(receipts, pages) {
  const end = receipts.findIndex(({ request }, at) => at > 0 && fromJson(request).after?.id !== pages[at - 1].at(-1));
  return new Set(pages.slice(0, end < 0 ? undefined : end).flat());
}

// `answer` is that of the first receipt, and `pages` has the ids of each.
export async function showRerun(receipts, answer, pages, signal) {
  const [receipt] = receipts;
  if (!hasCollection(receipt.collection)) await loadCollections(signal);
  const request = fromJson(receipt.request);
  const sample = request.sort?.sample === undefined ? undefined : sampleIn(receipts, pages);
  // Any other export begins with the first match, whichever page the receipt is for.
  if (!sample) request.after = undefined;
  // A new search would read the expression by today's syntax, and might find other documents.
  const isFirstSyntax = !receipt.syntax && receipt.request.includes('"match":');
  const others = receipts.length > 1 ? `. All ${number(receipts.length)} receipts hold, and this is the first` : "";
  const basis = `Rerun of the search made at ${receipt.asked_at}: the same documents, order and scores${others}`;
  show({ collection: receipt.collection, request, sample, withholdings: [], isRerun: true, isFirstSyntax }, answer, basis);
  describeRerun(receipt.collection, request);
  // The form can't hold every request, so this line says what the receipt's was.
  const { text, vector, filter } = request;
  const asked = [text && `the words “${text}”`, vector && "a vector", filter && `the filter ${toJson(filter)}`];
  const syntax = isFirstSyntax ? ", in the first syntax, which only a rerun still reads" : "";
  const extent = sample ? `. The file covers ${plural(sample.size, "document")} of a sample, which may have had more pages` : "";
  showReading(`The receipt asked for ${asked.filter(Boolean).join(", ") || "every document"}${syntax}${extent}`);
}

// The box gets the receipt's words or expression only if that is its whole search, and would be read in the same way.
function describeRerun(collection, { text, vector, filter, scope }) {
  const words = text === undefined ? filter?.match : !filter && text;
  const q = !vector && words && looksLikeExpression(words) === (text === undefined) && words;
  if (hasCollection(collection)) chooseCollection(collection);
  query = new URLSearchParams({ collection, ...(scope !== undefined && { scope }), ...(q && { q }) });
  fillForm();
}

function show(planned, { snapshot, count, receipt, profile, hits: page }, basis) {
  const { collection, request, sample, isRerun } = planned;
  const hits = among(sample, page);
  // The count is of documents, so the number of groups is unknown.
  const rows = request.collapse ? undefined : count;
  const total = sample?.size ?? rows;
  const window = planned.isCut ? windowOf(request) : filledWindow(request, count);
  const own = layouts.find(({ name }) => name === collection) ?? layoutOf({ name: collection, attributes: {} });
  shown = { ...planned, request: { ...request, snapshot }, layout: own, count, total, window, receipt, hits, selected: 0 };
  byId("count").textContent = headline(shown) + (request.collapse && count ? `; one for each ${caption(request.collapse.by).toLowerCase()} is shown` : "");
  byId("basis").textContent = `${basis} · ${collection}${request.scope === undefined ? "" : `, scope ${request.scope},`} at snapshot ${snapshot}`;
  byId("tag-all").disabled = byId("sample").disabled = Boolean(isRerun || !hasSetOfHits(request) || !total);
  byId("tag-all").hidden = !mayCode(shown);
  showCost(byId("cost"), profile);
  byId("results").hidden = false;
  byId("scroller").hidden = hits.length === 0;
  byId("no-hits").hidden = hits.length > 0 || Boolean(isRerun);
  byId("no-hits").textContent = adviceForNoHits(request);
  showTable(shown, { onSelect: select, onSort: !isRerun && hasSetOfHits(request) && !sample && sortBy });
  showMoreButton(hits);
  if (hits.length > 0) select(0, false);
  // In a narrow window the filters stand below the answer.
  byId("count").scrollIntoView({ block: "nearest" });
}

// If a document of a sample has been hidden since it was drawn, the last page has one from outside it.
const among = (sample, hits) => (sample ? hits.filter(({ id }) => sample.has(id)) : hits);

// The window of rank fusion, if a ranking may have filled it.
const filledWindow = (request, count) => (count >= windowOf(request) ? windowOf(request) : undefined);

function adviceForNoHits({ text, filter, scope }) {
  if (text === undefined && !filter && scope !== undefined) return `No document is in the scope “${scope}”. Check its spelling, in which case matters.`;
  if (text === undefined && !filter) return "There are no documents here yet. “tideline import” loads mail and load files.";
  return `Check ${scope === undefined ? "" : "the scope's spelling, and "}how the search was read, in the line under the box. If there are conditions above, click one to remove it.`;
}

function headline({ request, count, total, window, sample, hits, relatedBy }) {
  if (count === undefined) return plural(hits.length, "hit");
  if (count === 0) return "No document matches";
  if (sample) return `A sample of ${number(total)} from ${plural(count, "document")}`;
  if (window) return `${plural(count, "document")} in rank fusion's window of ${number(window)}, and more may match`;
  if (request.vector && hasSetOfHits(request)) return `${plural(count, "document")} ${count === 1 ? "is" : "are"} at least this close`;
  // A vector ranks every document, so calling them matches would mislead.
  if (request.vector) return `${plural(count, "document")}, the most alike first`;
  const by = relatedBy ?? request.filter?.related?.by;
  if (by) return `${plural(count, "document")}, with ${by === layout.family ? "families" : `the same ${caption(by).toLowerCase()}`}`;
  return `${plural(count, "document")} ${count === 1 ? "matches" : "match"}`;
}

// Ascending, then descending, then the search's own order again.
function sortBy(name) {
  revise((fields) => {
    if (fields.get("sort") !== name) {
      fields.set("sort", name);
      drop(fields, "descending");
    } else if (fields.has("descending")) drop(fields, "sort", "descending");
    else fields.set("descending", "yes");
  });
}

function showMoreButton(page) {
  byId("more").hidden = shown.isFirstSyntax || page.length < (shown.request.k ?? 1) || shown.hits.length >= shown.total;
}

const showMore = () =>
  attempt(async (signal) => {
    const { collection, request, hits, sample } = shown;
    const k = request.k && Math.min(request.k, (sample?.size ?? Infinity) - hits.length);
    const page = among(sample, (await pageAfter(collection, { ...request, k }, hits.at(-1), signal)).hits);
    hits.push(...page);
    addRows(page);
    showMoreButton(page);
  });

function select(at, takesFocus = true) {
  const result = shown;
  result.selected = at;
  markSelected(at, takesFocus);
  showDocument(result, result.hits[at], { onSelect: select, onSimilar, onCoded: (hit, attributes) => onCoded(result, hit, attributes) });
}

async function step(by) {
  const result = shown;
  const at = result.selected + by;
  const keys = [];
  if (at === result.hits.length && !byId("more").hidden) {
    typedAhead = keys;
    await showMore();
    if (typedAhead === keys) typedAhead = null;
  }
  if (result !== shown || !result.hits[at]) return;
  select(at);
  keys.forEach(pressAgain);
}

// The browser types nothing for an event that a script has made, so that is done here.
function pressAgain({ key, shiftKey }) {
  const target = document.activeElement;
  if (!typedAhead && target.matches("#coding input")) {
    if (key === "Backspace") target.value = [...target.value].slice(0, -1).join("");
    else if ([...key].length === 1) target.value += key;
  }
  target.dispatchEvent(new KeyboardEvent("keydown", { key, shiftKey, bubbles: true }));
}

function onSimilar(id) {
  const { collection, isRerun, request: { scope, snapshot } } = shown;
  // The form doesn't describe a rerun, whose documents may have been deleted since.
  if (isRerun) return go(new URLSearchParams({ collection, like: id, snapshot, ...(scope !== undefined && { scope }) }));
  return revise((fields) => {
    drop(fields, "sort", "descending", "seed", "size", "families", "at_least");
    fields.set("like", id);
  });
}

function onCoded(result, hit, attributes) {
  if (result !== shown) return;
  Object.assign(hit, { attributes, isCoded: true });
  if (shown.hits.includes(hit)) redrawRow(shown.hits.indexOf(hit));
  if (!hasUnsaved()) notify("Saved. Counts and exports don't show your coding until you search again.");
}

function notify(text) {
  byId("notice").firstChild.textContent = text;
  byId("notice").hidden = false;
}

const searchAgain = () => revise((fields) => drop(fields, "snapshot"));

function addField() {
  askForField(shown.layout, async () => {
    await loadCollections();
    await refresh();
  });
}

function tagAll() {
  if (!hasFieldsToCode(shown)) return addField();
  return askToTagAll(shown, async (count) => {
    const isKept = await refresh();
    notify(`${plural(count, "document")} ${count === 1 ? "was" : "were"} coded.${isKept ? " The sample is shown as it was drawn, since a new search draws another." : ""}`);
  });
}

// Shows the search at the newest snapshot. A sample stays at its own if that would draw other documents, and then this returns true.
async function refresh() {
  const [before, fields] = [shown, new URLSearchParams(query)];
  drop(fields, "drawn_at");
  const drawn = before?.sample && (await plan(fields, layout).catch(() => null));
  if (shown !== before) return false;
  const isKept = Boolean(before?.sample) && toJson([...before.sample]) !== toJson([...(drawn?.sample ?? [])]);
  if (isKept) fields.set("drawn_at", before.request.snapshot);
  await (String(fields) === String(query) ? follow : go)(fields, drawn?.request.snapshot);
  return isKept;
}

const KEYS = { j: () => step(1), k: () => step(-1), n: () => stepMark(1), p: () => stepMark(-1), t: beginTypingTag };

function onKey(event) {
  const { key, target } = event;
  if (byId("search").hidden || event.ctrlKey || event.metaKey || event.altKey || document.querySelector("dialog[open]")) return;
  if (target === byId("words") && key === "ArrowDown" && shown?.hits.length) {
    event.preventDefault();
    select(shown.selected);
  }
  if (target.matches("input:not([type=radio], [type=checkbox]), textarea, select")) {
    if (key !== "Escape") return;
    // A search box would otherwise be emptied.
    event.preventDefault();
    target.blur();
    return;
  }
  if (typedAhead && !/^(Tab|F\d+)$/.test(key)) {
    event.preventDefault();
    typedAhead.push(event);
    return;
  }
  const arrow = byId("hits").contains(target) && { ArrowDown: KEYS.j, ArrowUp: KEYS.k }[key];
  const space = key === " " && !target.matches("button, summary, input") && (() => scrollText(event.shiftKey ? -1 : 1));
  const onDocument = !byId("viewer").hidden && (arrow || space || KEYS[key] || (/^[1-9]$/.test(key) && (() => pressTagKey(key))));
  const action = { "/": () => byId("words").select(), "?": () => byId("help-dialog").showModal() }[key] ?? onDocument;
  if (!action) return;
  event.preventDefault();
  action();
}

// An export has its own result and snapshot, so it goes on while the reviewer reads further or searches again.
async function runExport(action) {
  byId("export").disabled = true;
  await oneAtATime(byId("search"), byId("search-error"))(action);
  byId("export").disabled = false;
}

async function withhold(field, name) {
  let planned;
  await attempt(async (signal) => {
    planned = await planWithholding(shown, query, field, name, signal);
  });
  if (planned) await go(planned.fields, planned.snapshot);
}

function openExport(keepsChoices) {
  const onWithhold = async (field, name) => {
    const before = shown;
    await withhold(field, name);
    if (shown && shown !== before) openExport(true);
  };
  askToExport(shown, { run: runExport, onWithhold, keepsChoices });
}

byId("export").onclick = onResult(() => openExport(false));
byId("sample").onclick = onResult(() =>
  openDialog(byId("sample-dialog"), async () => {
    revise((fields) => {
      drop(fields, "sort", "descending");
      fields.set("seed", byId("sample-seed").value);
      fields.set("size", byId("sample-size").valueAsNumber);
    });
  }),
);
byId("query").onsubmit = (event) => {
  event.preventDefault();
  // The scope's box is in the header, and belongs to the term report and the batch too.
  if (byId("search").hidden) byId(byId("batch").hidden ? "term-list" : "batch-list").requestSubmit();
  else revise();
};
byId("match").onkeydown = (event) => {
  if (event.key !== "Enter" || event.shiftKey) return;
  event.preventDefault();
  revise();
};
byId("search").onchange = ({ target }) => target.form === byId("query") && target.matches("select, [type=radio]") && revise();
byId("collection").onchange = ({ target }) => {
  const fields = new URLSearchParams({ collection: target.value });
  if (byId("search").hidden) follow(fields);
  else go(fields);
};
byId("more").onclick = showMore;
byId("next").onclick = KEYS.j;
byId("previous").onclick = KEYS.k;
byId("tag-all").onclick = onResult(tagAll);
byId("notice").lastChild.onclick = searchAgain;
// A new search clears the page, so a click that leaves a filter must reach its target first.
addEventListener("focusout", () => isPointerDown || setTimeout(applyLeftFilters));
addEventListener("pointerdown", () => (isPointerDown = true));
for (const type of ["pointerup", "pointercancel"]) {
  addEventListener(type, () => {
    isPointerDown = false;
    setTimeout(applyLeftFilters);
  });
}
addEventListener("addfield", addField);
addEventListener("keydown", onKey);
