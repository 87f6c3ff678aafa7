// Coding one document, or a whole result. Both are patches, so a colleague's tags on the same document survive.

import { collectionPath, fetchDocument, post, send, toJson, within } from "./api.js";
import { button, byId, element, hint, openDialog, plural } from "./dom.js";
import { caption, valueOf } from "./layout.js";
import { forgetKeys, giveKeys, numberedTags, placeOf } from "./number-keys.js";
import { PAGE_OF_IDS, unranked } from "./query.js";
import { fetchAll, hasFamilies, isFiltered } from "./reread.js";
import { isMetadata } from "./privilege.js";
import { codingOf, mayCode, patchesLessThanShown } from "./rights.js";
import { dismissFailure, earlierChanges, inTurn, keepDraft, save } from "./saving.js";

const OFFERED_TAGS = 12;
const SAVE_WITHIN_MS = 10_000;

// The tags on offer, by collection, scope and attribute.
const offers = new Map();
// The key of the last change to each value of a document, for as long as that has not been confirmed.
const lastChanges = new Map();
// What a number key does to the document in the viewer.
let toggleNumbered = null;
// The boxes for new tags of the document in the viewer. They outlast the panel's redrawing, so that no typing is lost.
let tagBoxes = [];
// The one that the key `t` goes to. It is that of the first number key, so a new attribute doesn't take its place.
let firstBox = null;

const offerKey = ({ collection, request: { scope } }, name) => toJson([collection, scope, name]);

async function offeredTags(result, name) {
  const key = offerKey(result, name);
  if (!offers.has(key)) {
    const { facets } = await post(result.collection, "search", { scope: result.request.scope, k: 1, facets: { [name]: { top: OFFERED_TAGS } } });
    if (!offers.has(key)) offers.set(key, new Set(facets[name].map(({ value }) => value).sort()));
  }
  return offers.get(key);
}

// The tags of each attribute that the user may code. Those that are new, or that only the document `now` has, get the free keys.
async function offerAll(result, now = {}) {
  const { tags } = codingOf(result);
  const lists = await Promise.all(tags.map((name) => offeredTags(result, name)));
  tags.forEach((name, at) => {
    for (const tag of valueOf(now, name) ?? []) lists[at].add(tag);
    giveKeys(result, name, lists[at]);
  });
  return lists;
}

const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

// The panel shows the document as it is now, whatever snapshot the table reads.
export function showCoding(result, hit, onCoded, signal) {
  const { collection } = result;
  const coding = codingOf(result);
  const panel = byId("coding");
  panel.hidden = !mayCode(result);
  const inOrder = latestOnly();
  let redraw = () => {};
  const draw = async (now) => {
    const lists = await offerAll(result, now);
    const tagRows = () => tagBoxes.map((box, at) => tagRow(box, lists[at], numberedTags(result), now, patch));
    redraw = () => signal.aborted || fillPanel(() => [...tagRows(), flagRow(coding, now, patch, renumber, signal)]);
    redraw();
  };
  const showFailure = (error) => signal.aborted || fillPanel(() => [hint(`This document can't be coded now: ${error.message}`), ...tagBoxes.filter(isFocused).map(bareRow)]);
  const load = () => earlierChanges().then(() => inOrder(fetchDocument(collection, hit.id, undefined, signal), draw)).catch(showFailure);
  const showSaved = (now) => {
    onCoded(hit, now.attributes);
    return draw(now);
  };
  // A reviewer may mark a document out of her own sight.
  const showUnread = (error) => (error.code === "not_found" ? signal.aborted || fillPanel(() => [hint("Saved. This document is now hidden from you.")]) : showFailure(error));
  const saveDecided = (decide) => savePatch(collection, hit.id, decide, () => inOrder(fetchDocument(collection, hit.id), showSaved).catch(showUnread));
  const patch = (change) => saveDecided(() => change);
  const renumber = () => {
    forgetKeys(result);
    coding.tags.forEach((name) => offers.delete(offerKey(result, name)));
    load();
  };
  tagBoxes = coding.tags.map((name) => tagBox(name, patch, signal));
  const [[firstName] = []] = numberedTags(result);
  firstBox = tagBoxes.find(({ name }) => name === firstName) ?? tagBoxes[0];
  toggleNumbered = numberedToggle(result, saveDecided);
  // Until this document has loaded, the panel still shows the previous one, so it must ignore clicks.
  panel.inert = true;
  load();
  // Another tab may give out keys too.
  addEventListener("storage", () => redraw(), { signal });
}

// Returns a function that shows an answer, unless that of a later request has overtaken it.
function latestOnly() {
  let [asked, shown] = [0, 0];
  return async (answering, show) => {
    const own = ++asked;
    const answer = await answering;
    if (own < shown) return;
    shown = own;
    await show(answer);
  };
}

// `decide` gives the change, if there is one. Every try has the same key, so it takes effect only once. A later try must undo
// no later choice: it is dropped if the user has changed the same value again, and keeps its date, so that the node refuses
// to lift a newer mark.
function savePatch(collection, id, decide, onSaved) {
  const key = newKey();
  let change, subject;
  const write = async () => {
    if (!change) {
      change = await decide();
      if (!change) return;
      subject = toJson([collection, id, subjectOf(change)]);
      dismissFailure(lastChanges.get(subject));
      lastChanges.set(subject, key);
    }
    if (lastChanges.get(subject) !== key) return;
    await post(collection, "write", { patch: [{ id, ...change }], idempotency_key: key }, within(SAVE_WITHIN_MS));
    lastChanges.delete(subject);
  };
  return save(key, () => `The change to ${id}${change ? ` (${described(change)})` : ""}`, write, () => change && onSaved());
}

const subjectOf = ({ set, unset, add, remove }) => add ?? remove ?? unset ?? Object.keys(set);

function described({ unset, ...change }) {
  if (unset) return `clear ${unset}`;
  const [[verb, values]] = Object.entries(change);
  const [[name, value]] = Object.entries(values);
  return verb === "set" ? `set ${name} to ${value ? "yes" : "no"}` : `${verb} “${value}”`;
}

// Making the rows moves the boxes for new tags, which takes the focus from them, so that is looked at first.
function fillPanel(makeRows) {
  const panel = byId("coding");
  const focused = panel.contains(document.activeElement) && document.activeElement.name;
  panel.replaceChildren(...makeRows());
  panel.inert = false;
  if (focused) [...panel.querySelectorAll("[name]")].find(({ name }) => name === focused)?.focus();
}

// A number key doesn't go through the panel, because reviewers type faster than that loads.
export const pressTagKey = (key) => toggleNumbered(key);

// Nor does typing wait for the panel, or the tag's letters would act as shortcuts.
export function beginTypingTag() {
  if (firstBox && !firstBox.isConnected) fillPanel(() => [bareRow(firstBox)]);
  firstBox?.focus();
}

const isFocused = (box) => box === document.activeElement;

const bareRow = (box) => element("div", { className: "row" }, element("b", {}, caption(box.name)), box);

// A key goes by what the reviewer has seen and done, and not by the document, which a colleague may have changed. So it removes
// a tag only if the panel shows that as on, or if her last press, which is still being saved, has added it.
function numberedToggle(result, saveDecided) {
  const unsaved = new Map();
  return async (key) => {
    const isShownOn = Boolean(document.querySelector(`#coding:not([inert]) [data-key="${key}"][aria-pressed="true"]`));
    const press = { adds: !(unsaved.get(key)?.adds ?? isShownOn) };
    const changeOf = ([name, tag] = []) => codingOf(result).tags.includes(name) && { [press.adds ? "add" : "remove"]: { [name]: [tag] } };
    const known = numberedTags(result)[key - 1];
    unsaved.set(key, press);
    await saveDecided(async () => changeOf(known ?? (await offerAll(result).then(() => numberedTags(result)[key - 1]))));
    if (unsaved.get(key) === press) unsaved.delete(key);
  };
}

function tagRow(box, offered, numbered, now, patch) {
  const { name } = box;
  const held = valueOf(now, name) ?? [];
  const toggle = (tag) => {
    const isHeld = held.includes(tag);
    const made = button(tag, () => patch({ [isHeld ? "remove" : "add"]: { [name]: [tag] } }), { ariaPressed: String(isHeld), name: toJson([name, tag]) });
    const place = placeOf(numbered, name, tag);
    if (place >= 0) made.dataset.key = place + 1;
    return made;
  };
  const tags = new Set([...numbered.filter((it) => it[0] === name).map((it) => it[1]), ...offered]);
  return element("div", { className: "row" }, element("b", {}, caption(name)), ...[...tags].map(toggle), box);
}

// What is typed here is saved at Enter, and when the user leaves the document. Only Escape drops it.
function tagBox(name, patch, signal) {
  const isBegun = () => Boolean(box.value.trim());
  const finish = () => {
    if (isBegun()) patch({ add: { [name]: [box.value.trim()] } });
    box.value = "";
  };
  const onkeydown = ({ key, isComposing }) => {
    if (key === "Escape" && !isComposing) box.value = "";
    if (key !== "Enter" || isComposing || !isBegun()) return;
    finish();
    box.blur();
  };
  const box = element("input", { name, placeholder: "New tag", ariaLabel: `New tag in ${name}`, autocomplete: "off", onkeydown });
  keepDraft({ isBegun, finish }, signal);
  return box;
}

// An arrow or a letter changes a closed list at once, also on the way to another choice. So what those choose is saved like
// a typed tag: at Enter, and when the user leaves the list.
function flagList(name, now, patch, signal) {
  const saved = String(valueOf(now, name) ?? "");
  let isKeyDown = false;
  const isBegun = () => select.isConnected && select.value !== saved;
  const finish = () => {
    if (isBegun()) patch(select.value ? { set: { [name]: select.value === "true" } } : { unset: [name] });
    // It shows the saved value until the new one is confirmed.
    reset();
  };
  const reset = () => Object.assign(select, { value: saved, className: "" });
  const leave = () => {
    finish();
    // With the focus left here, the key for the next hit would choose "no".
    select.blur();
  };
  const onkeydown = (event) => {
    isKeyDown = true;
    setTimeout(() => (isKeyDown = false));
    if (event.key === "Escape") reset();
    if (event.key !== "Enter" || !isBegun()) return;
    event.preventDefault();
    leave();
  };
  const onchange = () => (isKeyDown ? select.classList.toggle("begun", isBegun()) : leave());
  const properties = { name, title: "Enter saves what the keys choose", onchange, onkeydown, onkeypress: onkeydown, onblur: () => queueMicrotask(finish) };
  const select = element("select", properties, new Option("not set", ""), new Option("yes", "true"), new Option("no", "false"));
  keepDraft({ isBegun, finish }, signal);
  return reset();
}

function flagRow({ tags, flags, mayAddField }, now, patch, renumber, signal) {
  const flag = (name) => element("label", { className: "inline" }, element("b", {}, caption(name)), flagList(name, now, patch, signal));
  const renumbering = button("Renumber", renumber, { className: "quiet", title: "Give the number keys to the tags that are in use now", hidden: tags.length === 0 });
  const addField = button("Add a field to code with…", () => dispatchEvent(new Event("addfield")), { id: "add-field", className: "quiet", hidden: !mayAddField });
  return element("div", { className: "row" }, ...flags.map(flag), renumbering, addField);
}

export function askForField(layout, onAdded) {
  byId("field-name").value = Object.hasOwn(layout.kinds, "tags") ? "" : "tags";
  openDialog(byId("field-dialog"), async (commit) => {
    const name = byId("field-name").value.trim();
    if (isMetadata(name)) throw new Error(`“${name}” sounds like a part of the document itself, so exports would have it. Choose another name.`);
    commit();
    const attributes = { [name]: byId("field-kind").value };
    await inTurn(() => send("PATCH", collectionPath(layout.name), { attributes }));
    await onAdded();
  });
}

export function askToTagAll(result, onTagged) {
  const { total, request } = result;
  const { tags, flags } = codingOf(result);
  const changes = [
    ...tags.flatMap((name) => [
      { label: `Add to ${name}`, takesTag: true, make: (tag) => ({ add: { [name]: [tag] } }) },
      { label: `Remove from ${name}`, takesTag: true, make: (tag) => ({ remove: { [name]: [tag] } }) },
    ]),
    ...flags.flatMap((name) => [
      { label: `Set ${name} to yes`, make: () => ({ set: { [name]: true } }) },
      { label: `Set ${name} to no`, make: () => ({ set: { [name]: false } }) },
      { label: `Clear ${name}`, make: () => ({ unset: [name] }) },
    ]),
  ];
  const dialog = byId("tag-dialog");
  const choice = byId("tag-change");
  dialog.querySelector("h2").textContent = `Tag ${total === 1 ? "" : "all "}${plural(total, "document")}`;
  dialog.querySelector(".hint").textContent = `Exactly the result that you see, as of snapshot ${request.snapshot}, in one step.`;
  choice.replaceChildren(...changes.map(({ label }) => new Option(label)));
  choice.onchange = () => (byId("tag-label").hidden = byId("tag-value").disabled = !changes[choice.selectedIndex].takesTag);
  choice.onchange();
  Promise.all(tags.map((name) => offeredTags(result, name)))
    .catch(() => [])
    .then((lists) => byId("known-tags").replaceChildren(...lists.flatMap((list) => [...list].map((tag) => new Option(tag)))));
  // A second try after a lost answer gets the same idempotency key, so the change takes effect only once.
  const keys = new Map();
  openDialog(dialog, async (commit) => {
    const change = changes[choice.selectedIndex].make(byId("tag-value").value.trim());
    if (!keys.has(toJson(change))) keys.set(toJson(change), newKey());
    const count = await inTurn(() => patchAll(result, change, keys.get(toJson(change)), commit));
    for (const [name, [tag]] of Object.entries(change.add ?? {})) offers.get(offerKey(result, name))?.add(tag);
    onTagged(count);
  });
}

// A patch by filter would run under another grant than the search did, and choose other documents.
async function patchEachOrNone(result, change, key, commit) {
  const shown = result.sample ? [...result.sample] : (await fetchAll(result, { attributes: [] }, PAGE_OF_IDS)).hits.map(({ id }) => id);
  commit();
  // Those that have been deleted since are left out, as by any Tag all.
  const ids = [];
  for (let at = 0; at < shown.length; at += PAGE_OF_IDS) {
    const listing = { filter: { in: { _id: shown.slice(at, at + PAGE_OF_IDS) } }, scope: result.request.scope, k: PAGE_OF_IDS };
    for (const { id } of (await post(result.collection, "search", listing)).hits) ids.push(id);
  }
  await post(result.collection, "write", { patch: ids.map((id) => ({ id, ...change })), idempotency_key: key }).catch((error) => {
    throw error.code === "not_found" ? new Error(`Nothing was tagged, because you may not change all of these documents (${error.message}).`) : error;
  });
  return ids.length;
}

async function patchAll(result, change, key, commit) {
  const { collection, request, sample, hits, total } = result;
  const patch = async (more) => {
    commit();
    return (await post(collection, "patch", { scope: request.scope, snapshot: request.snapshot, ...change, idempotency_key: key, ...more })).count;
  };
  const byIds = (ids) => patch({ filter: { in: { _id: ids } }, idempotency_key: `${key}-ids` });
  if (result.withholdings?.some(({ familiesOf }) => familiesOf) && (await isFiltered(collection, request.scope))) {
    throw new Error("Nothing was tagged, because documents may have been hidden from you, and their families would not be withheld. Ask someone who sees all documents.");
  }
  const [name] = change.unset ?? Object.keys(Object.values(change)[0]);
  if (patchesLessThanShown(result, name)) return patchEachOrNone(result, change, key, commit);
  if (sample) return byIds([...sample]);
  if (hasFamilies(result) && hits.length === total) return byIds(hits.map(({ id }) => id));
  const { filter = { and: [] } } = await unranked(collection, request);
  if (!hasFamilies(result)) return patch({ filter });
  // Without the documents that have been hidden since, the filter may find other families.
  return patch({ filter, skip_hidden: false }).catch(async (error) => {
    if (error.code !== "forbidden") throw error;
    return byIds((await fetchAll(result, { attributes: [] }, PAGE_OF_IDS)).hits.map(({ id }) => id));
  });
}
