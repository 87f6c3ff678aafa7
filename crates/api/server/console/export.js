// The export dialog, and the files that it saves. An export reads one snapshot, and saves nothing unless every match
// has arrived.

import { call, collectionPath, fromJson, pageAfter, post, toJson } from "./api.js";
import { button, byId, download, element, number, plural } from "./dom.js";
import { withheldBy } from "./filters.js";
import { caption, display, valueOf } from "./layout.js";
import { countsByPresence, hasTrait, isMetadata, keyOfMarks, readMarks } from "./privilege.js";
import { PAGE_OF_IDS } from "./query.js";
import { fetchAll, hiddenSince, idsThatPass, isFiltered } from "./reread.js";
import { changesEnded, requireAllSaved } from "./saving.js";

const PAGE = 1000;
const PAGE_OF_MARKS = 5000;
const LISTED_VALUES = 10;
const FORMATS = { dat: loadFile, csv: spreadsheet, jsonl: hitLines };

// `run` runs the export as the page's current action. `onWithhold` adds a field to the query.
export function askToExport(result, { run, onWithhold, keepsChoices }) {
  const dialog = byId("export-dialog");
  dialog.querySelector("h2").textContent = result.count === 0 ? "There is nothing to export" : result.total === undefined ? "Export" : `Export ${plural(result.total, "document")}`;
  if (!keepsChoices) {
    offerFields(result.layout);
    byId("export-changes").checked = false;
  }
  const warned = warnOfPrivilege(result, onWithhold);
  for (const format of Object.keys(FORMATS)) {
    byId(`export-${format}`).disabled = Boolean(result.isFirstSyntax) || result.count === 0;
    byId(`export-${format}`).onclick = () => {
      dialog.close();
      const names = [...byId("export-fields").querySelectorAll(":checked")].map(({ value }) => value);
      const content = { names, hasText: byId("export-text").checked, mayChange: byId("export-changes").checked };
      run(async (signal) => exportAll(result, format, content, await warned, signal));
    };
  }
  byId("save-receipt").onclick = () => {
    dialog.close();
    const save = () => saveReceipt(`${result.collection}-${result.request.snapshot}`, result.receipt);
    if (!result.like) return save();
    return run(async () => {
      const all = await warned;
      refuseExample(result, all.get("like")?.hits ?? [], true, all);
      save();
    });
  };
  dialog.querySelector(".cancel").onclick = () => dialog.close();
  dialog.showModal();
}

// The reviewers' own coding is work product, so an attribute that may hold it is exported only if the user ticks it.
function offerFields(layout) {
  const choice = (name) => {
    const checked = isMetadata(name, layout.scope);
    return element("label", { className: "inline" }, element("input", { type: "checkbox", value: name, checked }), caption(name));
  };
  byId("export-fields").replaceChildren(...Object.keys(layout.kinds).map(choice));
  const tickAll = (checked) => byId("export-fields").querySelectorAll("input").forEach((box) => (box.checked = checked));
  byId("export-all").onclick = () => tickAll(true);
  byId("export-none").onclick = () => tickAll(false);
}

// Nothing can be exported until the check has ended. For each group of marks that it warns of, it returns the marked ids
// and the box with which the user can let them go.
async function warnOfPrivilege(result, onWithhold) {
  const box = element("div");
  byId("export-warnings").replaceChildren(box);
  if (result.window) box.append(warning(`Rank fusion saw only its window, the best ${number(result.window)} by words and by meaning. Other matches are not exported.`, []));
  byId("export-formats").inert = true;
  const warned = new Map();
  let hits = [];
  try {
    await changesEnded();
    const negations = result.withholdings.filter(({ mayWaive }) => mayWaive);
    if ((await canBeMarked(result)) || result.withholdings.length > 0 || result.like) ({ hits } = await fetchAll(result, { attributes: [] }, PAGE_OF_MARKS));
    for (const [key, marks] of await marksOf(result, hits)) {
      const consent = element("input", { type: "checkbox" });
      const withhold = (label, how, values) => (result.isRerun ? [] : [remedy(label, () => onWithhold(how, keyOfMarks(marks.field, values)))]);
      box.append((marks.verdict === "privileged" ? warningOfMarks : warningOfUnknown)(marks, consent, withhold, result.layout));
      warned.set(key, { ...marks, consent });
    }
    for (const [by, removed] of await removedOf(result, hits)) {
      const consent = element("input", { type: "checkbox" });
      const withhold = () => onWithhold("withhold", keyOfMarks({ name: by }, [...new Set(removed.map(({ family }) => family))]));
      box.append(by === null ? warningOfUntraced(removed, consent) : warningOfRemoved(removed, consent, result.isRerun ? [] : [remedy("Withhold their families", withhold)]));
      warned.set(`removed ${by}`, { ids: new Set(removed.map(({ id }) => id)), consent });
    }
    for (const negation of negations) {
      const ids = new Set(await idsThatPass(result, hits, negation.filter.not));
      const consent = element("input", { type: "checkbox" });
      if (ids.size > 0) box.append(warningOfNegation(negation, ids, consent));
      warned.set(negation, { ids, consent });
    }
  } catch (error) {
    box.append(warning(`Documents marked as privileged could not be looked for: ${error.message}`, []));
  }
  if (tellsOfOthers(result) && !result.like) {
    const consent = element("input", { type: "checkbox" });
    const text = "The receipts tell of documents that are kept back: they hold the search's words or vector, and statistics of all documents. They are not saved unless you choose:";
    box.append(warning(text, [element("label", { className: "inline" }, consent, "Save such receipts, for your own side")]));
    warned.set("receipts", { consent });
  }
  if (result.like && box.isConnected) {
    const consent = element("input", { type: "checkbox" });
    box.append(warningOfExample(result, hits, consent));
    warned.set("like", { hits, consent });
  }
  if (box.isConnected) byId("export-formats").inert = false;
  return warned;
}

function warningOfMarks({ field, ids, relatives, values }, consent, withhold, { family }) {
  const [all, own] = [[...values.keys()], ids.size - relatives.size];
  const choices = [
    ...(own > 0 ? withhold(relatives.size > 0 ? "Withhold only the marked ones" : "Withhold them", "withhold", all) : []),
    ...(family ? withhold("Withhold their whole families", "withhold_families", all) : []),
    element("label", { className: "inline" }, consent, "Export them too"),
  ];
  const { label } = readMarks(keyOfMarks(field, all));
  const found = [own > 0 && `${plural(own, "document")} marked ${label}`, relatives.size > 0 && `relatives of ${plural(relatives.size, own > 0 ? "other" : "document")} marked ${label}, such as ${[...relatives][0]}`];
  return warning(`This search finds ${found.filter(Boolean).join(", and ")}. An export stops at any of them, unless you choose:`, choices);
}

function warningOfUnknown({ field, ids, values }, consent, withhold) {
  const listed = countsByPresence(field) ? ["them"] : [...values.keys()].slice(0, LISTED_VALUES);
  const choices = [
    ...listed.flatMap((value) => withhold(`Withhold ${countsByPresence(field) ? "all" : `“${display(value, field.kind)}”`}`, "withhold", [value])),
    element("label", { className: "inline" }, consent, `No such value of ${field.name} is a mark of privilege`),
  ];
  const shortened = (value) => display(value, field.kind).slice(0, 80);
  const examples = [...values.keys()].slice(0, LISTED_VALUES).map(shortened);
  const others = countsByPresence(field) ? [] : [...values.keys()].slice(LISTED_VALUES).map(shortened);
  if (others.length > 0) choices.push(element("details", {}, element("summary", {}, plural(others.length, "more value")), others.join(", ")));
  const among = `${examples.join(", ")}${values.size > LISTED_VALUES ? ", …" : ""}`;
  return warning(`Only you can tell whether ${field.name} marks ${plural(ids.size, "document")} as privileged: ${among}. An export stops unless you choose:`, choices);
}

function warningOfRemoved(removed, consent, remedies) {
  const text = `This search finds relatives of ${plural(removed.length, "document")} that had a mark when deleted, or may have had one when purged, such as ${removed[0].id}.`;
  return warning(`${text} An export stops at any of them, unless you choose:`, [...remedies, element("label", { className: "inline" }, consent, "Export those relatives")]);
}

function warningOfUntraced(purged, consent) {
  const text = `The families of ${plural(purged.length, "purged document")}, such as ${purged[0].id}, can't be found, and so are not withheld.`;
  return warning(`${text} An export stops unless you choose:`, [element("label", { className: "inline" }, consent, "Export their relatives, if there are any")]);
}

function warningOfNegation({ filter }, ids, consent) {
  const text = `This search leaves out ${toJson(filter.not).slice(0, 200)}, which now holds for ${plural(ids.size, "document")} that it found.`;
  return warning(`${text} An export stops unless you choose:`, [element("label", { className: "inline" }, consent, "That condition is not meant to withhold")]);
}

// A ranking's receipts hold what may be a withheld document's words or vector, and statistics that count it.
const tellsOfOthers = ({ request: { text, vector, filter } }) => (text !== undefined || vector !== undefined) && (withheldBy(filter).length > 0 || testsPrivilege(filter));

// "Privileged: no" keeps documents back as surely as a negation does.
function testsPrivilege({ and = [], or = [], related, eq, in: among, like, range } = {}) {
  return Object.keys({ ...eq, ...among, ...like, ...range }).some((name) => hasTrait(name, "privilege")) || [...and, ...or, related?.to ?? []].flat().some((part) => testsPrivilege(part));
}

// A search for documents like an example has that one's words or vector, and so do its receipts.
const exportsExample = ({ like }, hits, hasText) => hasText && hits.some(({ id }) => id === like);

function refuseExample(result, hits, hasText, warned) {
  if (!result.like || exportsExample(result, hits, hasText) || warned.get("like")?.consent.checked) return;
  throw new Error(`Nothing was exported, because the receipts would hold a part of ${result.like}. Export again to choose what to do.`);
}

function warningOfExample(result, hits, consent) {
  const text = `The receipts hold the first words or the vector of ${result.like}, whose text is not exported. An export stops unless you choose:`;
  const box = warning(text, [element("label", { className: "inline" }, consent, "Save such receipts")]);
  byId("export-text").onchange = () => (box.hidden = exportsExample(result, hits, byId("export-text").checked));
  byId("export-text").onchange();
  return box;
}

const canBeMarked = async ({ collection, request: { scope } }, signal) => (await post(collection, "marks", { ids: [], scope }, signal)).attributes.length > 0;

// The marks that a node finds on the hits and their relatives, at the result's snapshot and now, in a group for each attribute and verdict.
// `values` has each with one id that holds it.
async function marksOf({ collection, withholdings, request: { scope, snapshot } }, hits, signal) {
  const [groups, own, found] = [new Map(), new Map(hits.map(({ id }, rank) => [id, rank])), []];
  for (let at = 0; at < hits.length; at += PAGE_OF_MARKS) {
    const request = { ids: hits.slice(at, at + PAGE_OF_MARKS).map(({ id }) => id), scope, withheld: withholdings.map(({ filter }) => filter.not) };
    for (const when of [snapshot, undefined]) found.push((await post(collection, "marks", { ...request, snapshot: when }, signal)).marks);
  }
  // The schema is read again, because a colleague may have added an attribute since the page was opened.
  const kinds = (await call(collectionPath(collection), undefined, signal)).attributes;
  // Only the first values get buttons, so those are the ones of the first hits.
  const ranked = found.flat().map((mark) => ({ ...mark, rank: mark.ids.reduce((best, id) => Math.min(best, own.get(id)), hits.length) }));
  for (const { verdict, attribute: name, value, ids, relatives } of ranked.sort((one, other) => one.rank - other.rank)) {
    const [key, others] = [`${verdict} ${name}`, relatives.filter((id) => !own.has(id))];
    if (ids.length + others.length === 0) continue;
    if (!groups.has(key)) groups.set(key, { field: { name, kind: kinds[name] }, verdict, ids: new Set(), relatives: new Set(), values: new Map() });
    const group = groups.get(key);
    for (const id of [ids, others].flat()) group.ids.add(id);
    for (const id of others) group.relatives.add(id);
    group.values.set(value, ids[0] ?? others[0]);
  }
  return new Map([...groups].sort(([one], [other]) => (one < other ? -1 : 1)));
}

// The deleted and purged documents that a node says keep some of the hits back, by the attribute of their families, or `null` if those are unknown.
async function removedOf({ collection, withholdings, request: { scope, snapshot } }, hits, signal) {
  if (hits.length === 0) return new Map();
  const own = new Set(hits.map(({ id }) => id));
  const { removed, untraced } = await post(collection, "removed", { scope, snapshot, withheld: withholdings.map(({ filter }) => filter.not) }, signal);
  const groups = Map.groupBy(removed.filter(({ relatives }) => relatives.some((id) => own.has(id))), ({ by }) => by);
  if (untraced.length > 0 && withholdings.some(({ familiesOf }) => familiesOf)) groups.set(null, untraced.map((id) => ({ id })));
  return groups;
}

async function refuseRemoved(result, hits, warned, signal) {
  for (const [by, removed] of await removedOf(result, hits, signal)) {
    const known = warned.get(`removed ${by}`);
    const other = removed.find(({ id }) => !(known?.consent.checked && known.ids.has(id)));
    if (other) throw new Error(`Nothing was exported, because ${other.id}, ${by === null ? "perhaps " : ""}a relative of a hit, has gone and may have been privileged. Export again to choose what to do.`);
  }
}

// A marked document leaves only if the user was warned of that very one, and has agreed. Likewise for a value of unknown
// meaning. The marks are read again, because the dialog may have stood open for long, and an export takes time too.
async function refuseMarked(result, hits, warned, signal) {
  const groups = await marksOf(result, hits, signal);
  if (await canBeMarked(result, signal)) await refuseDeleted(result, hits, signal);
  for (const [key, { field, verdict, ids, relatives, values }] of groups) {
    const known = warned.get(key);
    const news = verdict === "privileged" ? [...ids].find((id) => !known?.ids.has(id)) : [...values].find(([value]) => !known?.values.has(value))?.[1];
    if (news === undefined && known.consent.checked) continue;
    const id = news ?? [...ids][0];
    const what = verdict === "privileged" ? field.name : `with a value of ${field.name} that may mean privilege`;
    throw new Error(`Nothing was exported, because ${id}${relatives.has(id) ? ", a relative of a hit," : ""} is ${news === undefined ? "" : "now "}marked ${what}. Export again to choose what to do with it.`);
  }
}

// A hit may have got a withheld value since the search, and so may a relative that is no hit.
async function refuseWithheld(result, hits, warned, signal) {
  for (const withholding of result.withholdings) {
    const { filter, familiesOf, marked } = withholding;
    const { ids, consent } = warned.get(withholding) ?? {};
    if (familiesOf && (await isFiltered(result.collection, result.request.scope, signal))) throw new Error("Nothing was exported, because a filter can hide a document from you, and its family would not be withheld. Ask someone who sees all documents to export.");
    const id = (await idsThatPass(result, hits, filter.not, undefined, signal)).find((it) => !(consent?.checked && ids.has(it)));
    if (id === undefined) continue;
    if (!familiesOf && !marked) throw new Error(`Nothing was exported, because this search would now leave ${id} out. Search again.`);
    const cause = familiesOf ? `the family of ${id} now has a document marked ${familiesOf}` : `${id} is now marked ${marked}, which you have withheld`;
    throw new Error(`Nothing was exported, because ${cause}. Search again.`);
  }
}

// No search finds the marks of a document that was deleted or replaced, so it may have been marked before that.
async function refuseDeleted({ collection, request: { scope, snapshot } }, hits, signal) {
  for (let at = 0; at < hits.length; at += PAGE) {
    const ids = hits.slice(at, at + PAGE).map(({ id }) => id);
    const { versions, snapshot: listed } = await post(collection, "versions", { ids, since: snapshot }, signal);
    // A document that has been hidden from the key has no versions, and is missing from the page.
    const page = await pageAfter(collection, { filter: { in: { _id: ids } }, scope, snapshot: listed, k: ids.length }, undefined, signal);
    const left = new Set(page.hits.map(({ id }) => id));
    const gone = ids.find((id) => Object.hasOwn(versions, id) || !left.has(id));
    if (gone) throw new Error(`Nothing was exported, because ${gone} has gone or been replaced since, and may have been marked first. Search again, or use “tideline export”.`);
  }
}

// A document may have been hidden from the user after its page was read. No other check sees the mark that did it.
async function refuseHidden({ collection, request: { scope, snapshot } }, hits, signal) {
  for (let at = 0; at < hits.length; at += PAGE_OF_IDS) {
    const ids = hits.slice(at, at + PAGE_OF_IDS).map(({ id }) => id);
    const { count } = await post(collection, "search", { filter: { in: { _id: ids } }, scope, snapshot, k: 1, count: true }, signal);
    if (count < ids.length) throw hiddenSince();
  }
}

const warning = (text, buttons) => element("div", { className: "warning", role: "alert" }, text, element("div", { className: "row" }, ...buttons));

function remedy(label, withhold) {
  return button(label, () => {
    byId("export-dialog").close();
    withhold();
  });
}

async function exportAll(result, format, content, warned, signal) {
  const label = byId("export").textContent;
  const showProgress = (share) => (byId("export").textContent = `${Math.round(100 * share)}%`);
  const { names, hasText } = content;
  const fetching = fetchAll(result, { include: hasText ? ["text"] : [], attributes: names }, PAGE, showProgress, signal);
  const { hits, receipts } = await fetching.finally(() => (byId("export").textContent = label));
  const sortedBy = result.request.sort?.by;
  if (receipts.length > 1 && sortedBy !== undefined && !names.includes(sortedBy)) {
    throw new Error(`the receipts would hold values of ${sortedBy}; tick that field, or sort by another`);
  }
  refuseExample(result, hits, hasText, warned);
  await requireAllSaved();
  await refuseMarked(result, hits, warned, signal);
  await refuseWithheld(result, hits, warned, signal);
  await refuseRemoved(result, hits, warned, signal);
  await refuseHidden(result, hits, signal);
  const name = `${result.collection}-${result.request.snapshot}`;
  download(`${name}.${format}`, "application/octet-stream", FORMATS[format](hits, { ...content, sortedBy }));
  if (warned.get("receipts")?.consent.checked !== false) download(`${name}.receipts.jsonl`, "application/octet-stream", jsonLines(receipts));
}

export const saveReceipt = (name, receipt) => download(`${name}.receipt.json`, "application/json", [toJson(receipt, 2)]);

const jsonLines = (items) => items.map((item) => `${toJson(item)}\n`);

// A hit's `sort` is the value of an attribute, so it is left out if that is.
function hitLines(hits, { names, sortedBy }) {
  const hidesSort = sortedBy !== undefined && !names.includes(sortedBy);
  const chosen = (hit) => Object.fromEntries(Object.entries(hit.attributes).filter(([name]) => names.includes(name)));
  return jsonLines(hits.map((hit) => ({ ...hit, sort: hidesSort ? undefined : hit.sort, attributes: chosen(hit) })));
}

// A heading, and then the id, the attributes and the text of each hit.
function documentRows(hits, { names, hasText }) {
  const heading = (name) => (/^(rank|id|score|score_bits|text|text_path|attributes\..*)$/.test(name) ? `attributes.${name}` : name);
  const row = (hit) => [hit.id, ...names.map((name) => valueOf(hit, name) ?? ""), ...(hasText ? [hit.text] : [])];
  return [["id", ...names.map(heading), ...(hasText ? ["text"] : [])], ...hits.map(row)];
}

function rowsOf(hits, content) {
  const [[id, ...heading], ...rows] = documentRows(hits, content);
  const ranked = ([id, ...cells], at) => [at + 1, id, hits[at].score, hits[at].score_bits, ...cells];
  return [["rank", id, "score", "score_bits", ...heading], ...rows.map(ranked)];
}

// The first name gets no quotes. That tells `tideline import` that cells have guards after their breaks too.
function spreadsheet(hits, content) {
  const [mark, heading, ...rows] = csv(rowsOf(hits, content));
  return [mark, heading.replace('"rank"', "rank"), ...rows];
}

// A Concordance load file, as `tideline export` writes one. A browser can't save a folder, so the text is a column.
function loadFile(hits, content) {
  const rows = documentRows(hits, content);
  const field = (value, column, [id]) => {
    const text = Array.isArray(value) ? joined(value) : String(value);
    if (!content.mayChange && /[®\x14]/.test(text)) {
      throw new Error(`Nothing was exported, because the ${rows[0][column]} of ${id} has ® or the byte 0x14, which a load file can't hold. Choose another format, or let the load file change them.`);
    }
    // The format has no escapes, so a separator within a value becomes a blank.
    return `þ${text.replace(/\r\n?|\n/g, "®").replaceAll("\x14", " ")}þ`;
  };
  return ["\ufeff", ...rows.map((cells) => `${cells.map(field).join("\x14")}\r\n`)];
}

// Review tools know no escapes, so only a keyword that would be misread gets quotes. The command does the same.
const joined = (words) => words.map((word) => (/^\p{White_Space}*"|;/u.test(word) ? `"${word.replaceAll('"', '""')}"` : word)).join(";");

export function csv(rows) {
  // Without the byte order mark, spreadsheets don't read UTF-8.
  return ["\ufeff", ...rows.map((cells) => `${cells.map(cell).join(",")}\r\n`)];
}

const SKIPPED = "\\s\\p{Cc}\\u00ad\\u200b-\\u200f\\u202a-\\u202e\\u2060-\\u206f";
const SIGNS = "=+\\-@＝＋－＠";
const FIRST_FORMULA = new RegExp(`^[${SKIPPED}]*[${SIGNS}']`, "u");
const LATER_FORMULA = new RegExp(`^'*[${SKIPPED}"]*[${SIGNS}]`, "u");

// A spreadsheet runs a cell that begins like a formula, quoted or not. An apostrophe makes it text. One that expects another
// separator also begins a cell after each semicolon, tab and line break. `tideline export` has the same rule.
function cell(value) {
  if (Array.isArray(value)) return cell(joined(value));
  if (typeof value !== "string") return String(value);
  const inner = value.replace(/(?<=[;\t\r\n])[^;\t\r\n]+/g, (piece) => (LATER_FORMULA.test(piece) ? `'${piece}` : piece));
  const inert = FIRST_FORMULA.test(inner) ? `'${inner}` : inner;
  return `"${inert.replaceAll('"', '""')}"`;
}
