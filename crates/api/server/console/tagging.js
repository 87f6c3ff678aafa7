// Coding one document, or a whole result. Both are patches, so a colleague's tags on the same document survive.

import { collectionPath, fetchDocument, post, send, toJson } from "./api.js";
import { button, byId, element, hint, openDialog, plural } from "./dom.js";
import { caption, valueOf } from "./layout.js";
import { PAGE_OF_IDS, unranked } from "./query.js";
import { fetchAll, hasFamilies, isFiltered } from "./reread.js";
import { codingOf, mayCode, patchesLessThanShown } from "./rights.js";

const OFFERED_TAGS = 12;
const NUMBERED_TAGS = 9;

// The tags on offer, by collection, scope and attribute. A list only grows, so that a tag keeps its number key.
const offers = new Map();
// Patches go one after another, so that quick changes to a document take effect in the order that they were made.
let lastPatch = Promise.resolve();
// What a number key does to the document in the viewer.
let toggleNumbered = null;
// The boxes for new tags of the document in the viewer. They outlast the panel's redrawing, so that no typing is lost.
let tagBoxes = [];

async function offeredTags({ collection, request: { scope } }, name) {
  const key = toJson([collection, scope, name]);
  if (!offers.has(key)) {
    const { facets } = await post(collection, "search", { scope, k: 1, facets: { [name]: { top: OFFERED_TAGS } } });
    if (!offers.has(key)) offers.set(key, new Set(facets[name].map(({ value }) => value).sort()));
  }
  return offers.get(key);
}

const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

// The panel shows the document as it is now, whatever snapshot the table reads.
export function showCoding(result, hit, onCoded, signal) {
  const { collection } = result;
  const coding = codingOf(result);
  const panel = byId("coding");
  panel.hidden = !mayCode(result);
  const refresh = async (now) => {
    const lists = await Promise.all(coding.tags.map((name) => offeredTags(result, name)));
    if (!signal.aborted) fillPanel(() => [...tagBoxes.map((box, at) => tagRow(box, lists[at], now, patch)), flagRow(coding, now, patch)]);
  };
  const save = (decide) => {
    const write = async () => {
      const change = await decide();
      if (!change) return;
      await post(collection, "write", { patch: [{ id: hit.id, ...change }], idempotency_key: newKey() });
      const now = await fetchDocument(collection, hit.id).catch((error) => (error.code === "not_found" ? null : Promise.reject(error)));
      // A reviewer may mark a document out of her own sight.
      if (!now) return signal.aborted || fillPanel(() => [hint("Saved. This document is now hidden from you.")]);
      onCoded(hit, now.attributes);
      await refresh(now);
    };
    lastPatch = lastPatch.then(write).catch((error) => showFailedSave(hit.id, error));
    return lastPatch;
  };
  const patch = (change) => save(async () => change);
  tagBoxes = coding.tags.map((name) => tagBox(name, patch));
  toggleNumbered = numberedToggle(result, save);
  // Until this document has loaded, the panel still shows the previous one, so it must ignore clicks.
  panel.inert = true;
  lastPatch
    .then(() => fetchDocument(collection, hit.id, undefined, signal))
    .then(refresh)
    .catch((error) => signal.aborted || fillPanel(() => [hint(`This document can't be coded now: ${error.message}`), ...tagBoxes.filter(isFocused).map(bareRow)]));
}

// The reviewer may have moved on, even to another search, so each failure stays above the table until it is dismissed.
function showFailedSave(id, { message, code = "" }) {
  const failure = element("p", { className: "error" }, `The change to ${id} was not confirmed: ${message}`, element("code", {}, code));
  failure.append(button("Dismiss", () => failure.remove(), { className: "quiet" }));
  byId("failed-saves").append(failure);
  byId("notice").hidden = true;
}

// Making the rows moves the boxes for new tags, which takes the focus from them, so that is looked at first.
function fillPanel(makeRows) {
  const panel = byId("coding");
  const focused = panel.contains(document.activeElement) && document.activeElement.name;
  const rows = makeRows();
  panel.replaceChildren(...rows);
  panel.inert = false;
  const numbered = [...rows[0].querySelectorAll("[aria-pressed]")].slice(0, NUMBERED_TAGS);
  numbered.forEach((tag, at) => (tag.dataset.key = at + 1));
  if (focused) [...panel.querySelectorAll("[name]")].find(({ name }) => name === focused)?.focus();
}

// A number key doesn't go through the panel, because reviewers type faster than that loads.
export const pressTagKey = (key) => toggleNumbered(key);

// Nor does typing wait for the panel, or the tag's letters would act as shortcuts.
export function beginTypingTag() {
  const [box] = tagBoxes;
  if (box && !box.isConnected) fillPanel(() => [bareRow(box)]);
  box?.focus();
}

const isFocused = (box) => box === document.activeElement;

const bareRow = (box) => element("div", { className: "row" }, element("b", {}, caption(box.name)), box);

// A key goes by what the reviewer has seen and done, and not by the document, which a colleague may have changed. So it removes
// a tag only if the panel shows that as on, or if her last press, which is still being saved, has added it.
function numberedToggle(result, save) {
  const [name] = codingOf(result).tags;
  const unsaved = new Map();
  return async (key) => {
    const isShownOn = Boolean(document.querySelector(`#coding:not([inert]) [data-key="${key}"][aria-pressed="true"]`));
    const press = { adds: !(unsaved.get(key)?.adds ?? isShownOn) };
    unsaved.set(key, press);
    await save(async () => {
      const tag = name && [...(await offeredTags(result, name))][key - 1];
      return tag === undefined ? null : { [press.adds ? "add" : "remove"]: { [name]: [tag] } };
    });
    if (unsaved.get(key) === press) unsaved.delete(key);
  };
}

function tagRow(box, offered, now, patch) {
  const { name } = box;
  const held = valueOf(now, name) ?? [];
  for (const tag of held) offered.add(tag);
  const toggle = (tag) => {
    const isHeld = held.includes(tag);
    return button(tag, () => patch({ [isHeld ? "remove" : "add"]: { [name]: [tag] } }), { ariaPressed: String(isHeld), name: toJson([name, tag]) });
  };
  return element("div", { className: "row" }, element("b", {}, caption(name)), ...[...offered].map(toggle), box);
}

function tagBox(name, patch) {
  const onkeydown = ({ key, target, isComposing }) => {
    if (key !== "Enter" || isComposing || !target.value.trim()) return;
    patch({ add: { [name]: [target.value.trim()] } });
    target.value = "";
    target.blur();
  };
  return element("input", { name, placeholder: "New tag", ariaLabel: `New tag in ${name}`, autocomplete: "off", onkeydown });
}

function flagRow({ flags, mayAddField }, now, patch) {
  const flag = (name) => {
    const onchange = ({ target: { value } }) => {
      patch(value ? { set: { [name]: value === "true" } } : { unset: [name] });
      // With the focus left here, the key for the next hit would choose "no".
      select.blur();
      // It shows the saved value until the new one is confirmed.
      select.value = String(valueOf(now, name) ?? "");
    };
    const select = element("select", { name, onchange }, new Option("not set", ""), new Option("yes", "true"), new Option("no", "false"));
    select.value = String(valueOf(now, name) ?? "");
    return element("label", { className: "inline" }, element("b", {}, caption(name)), select);
  };
  const addField = button("Add a field to code with…", () => dispatchEvent(new Event("addfield")), { id: "add-field", className: "quiet", hidden: !mayAddField });
  return element("div", { className: "row" }, ...flags.map(flag), addField);
}

export function askForField(layout, onAdded) {
  byId("field-name").value = Object.hasOwn(layout.kinds, "tags") ? "" : "tags";
  openDialog(byId("field-dialog"), async (commit) => {
    commit();
    await send("PATCH", collectionPath(layout.name), { attributes: { [byId("field-name").value.trim()]: byId("field-kind").value } });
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
    const count = await patchAll(result, change, keys.get(toJson(change)), commit);
    for (const [name, [tag]] of Object.entries(change.add ?? {})) offers.get(toJson([result.collection, request.scope, name]))?.add(tag);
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
