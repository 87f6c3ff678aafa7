// One document beside the table: its fields, its family, and its text with the hits marked.

import { pageAfter, post } from "./api.js";
import { button, byId, element, hint, number, plural } from "./dom.js";
import { showHistory } from "./history.js";
import { caption, display, isAttachment, neededBy, titleOf, valueOf } from "./layout.js";
import { showCoding } from "./tagging.js";
import { wholeText } from "./text.js";

const MAX_RELATIVES = 100;
const MIN_WIDTH_PERCENT = 20;
const MAX_WIDTH_PERCENT = 65;
const WIDTH_STEP_PIXELS = 40;

let viewing = new AbortController();
let currentMark = -1;
// For each hit that has been opened, the promise of its text, its highlights and all its attributes.
const contents = new WeakMap();

export function hideViewer() {
  viewing.abort();
  byId("viewer").hidden = true;
}

// `actions` has `onSelect` for a row of the table, `onSimilar` for an id, and `onCoded` for a changed document.
export function showDocument(result, hit, actions) {
  viewing.abort();
  const { signal } = (viewing = new AbortController());
  const { layout, hits, total } = result;
  const at = hits.indexOf(hit);
  byId("position").textContent = at < 0 ? "A relative" : `${number(at + 1)} of ${number(total ?? hits.length)}`;
  byId("title").textContent = titleOf(hit, layout) || display(hit.id);
  byId("similar").onclick = () => actions.onSimilar(hit.id);
  byId("viewer").hidden = false;
  showContent(hit, { attributes: hit.attributes }, layout, "Loading…");
  byId("viewer").ariaBusy = "true";
  const show = (content, reason) => {
    if (signal.aborted) return;
    showContent(hit, content, layout, reason);
    byId("viewer").ariaBusy = null;
    if (at >= 0 && hits[at + 1]) contentOf(result, hits[at + 1]);
  };
  contentOf(result, hit).then(
    (content) => show(content, "This document has no text, so no term can hit it."),
    (error) => show(hit, `The text could not be fetched: ${error.message}`),
  );
  showFamily(result, hit, actions, signal);
  showHistory(result.collection, hit.id);
  const onCoded = (...coded) => {
    if (!signal.aborted) showHistory(result.collection, hit.id);
    actions.onCoded(...coded);
  };
  showCoding(result, hit, onCoded, signal);
}

// A page of hits has only excerpts. The rest of a document is fetched when it, or the one before it, is opened.
function contentOf(result, hit) {
  if (!contents.has(hit)) {
    contents.set(hit, fetchContent(result, hit));
    contents.get(hit).catch(() => contents.delete(hit));
  }
  return contents.get(hit);
}

async function fetchContent({ collection, request, hits }, hit) {
  if (hit.text !== undefined) return hit;
  const itself = { eq: { _id: hit.id } };
  const filter = { and: [itself, { or: [itself, expressionsIn(request.filter)] }] };
  // Of a hybrid search's hits, some have none of the words. Nor need a relative.
  const ranking = hits.includes(hit) && request.text !== undefined ? { text: request.text, vector: request.vector } : {};
  const search = { ...ranking, filter, scope: request.scope, snapshot: request.snapshot, k: 1, include: ["text", "attributes", "highlights"] };
  const [found] = (await pageAfter(collection, search)).hits;
  if (!found) throw new Error("this key may no longer see the document");
  return found;
}

// A filter that highlights the same words as this one, and costs next to nothing for one document.
function expressionsIn({ match, not, related, and, or = and ?? [] } = {}) {
  if (match) return { match };
  if (related) return expressionsIn(related.to);
  return not ? { not: expressionsIn(not) } : { or: or.map(expressionsIn) };
}

function showContent(hit, content, layout, reasonForNoText) {
  const described = hit.isCoded ? hit : content;
  byId("heading").replaceChildren(element("dt", {}, "Document"), element("dd", {}, display(hit.id)), ...fields(described, layout.heading, layout));
  byId("fields").lastChild.replaceChildren(...fields(described, Object.keys(described.attributes ?? {}), layout));
  byId("text").replaceChildren(...(content.text ? [wholeText(content, hit.passage)] : []));
  byId("text").dataset.empty = reasonForNoText;
  byId("page").scrollTo(0, 0);
  currentMark = -1;
  stepMark(1);
  const passage = byId("text").querySelector(".passage");
  if (passage) bringIntoView(passage);
}

function fields(hit, names, { kinds }) {
  const present = names.filter((name) => valueOf(hit, name) !== undefined);
  // A long list has to be scrolled, so its length is shown. Otherwise a lawyer among the recipients could be overlooked.
  const label = (name, { length }) => (kinds[name] === "keywords" && length > 1 ? `${caption(name)} (${number(length)})` : caption(name));
  return present.flatMap((name) => [element("dt", {}, label(name, valueOf(hit, name))), element("dd", {}, display(valueOf(hit, name), kinds[name]))]);
}

export function stepMark(step) {
  const marks = byId("text").querySelectorAll("mark");
  byId("next-mark").hidden = marks.length === 0;
  if (marks.length === 0) return;
  marks[currentMark]?.classList.remove("current");
  currentMark = (currentMark + step + marks.length) % marks.length;
  marks[currentMark].classList.add("current");
  byId("next-mark").textContent = `Hit ${number(currentMark + 1)} of ${number(marks.length)} ↓`;
  bringIntoView(marks[currentMark]);
}

// Only the viewer scrolls. In a narrow window, `scrollIntoView` would move the whole page away from the count.
// A mark in the lowest third is scrolled up too, because the family and the coding panel may yet take that space.
function bringIntoView(marked) {
  const [mark, page] = [marked, byId("page")].map((it) => it.getBoundingClientRect());
  if (mark.top < page.top || mark.bottom > page.bottom - page.height / 3) byId("page").scrollBy(0, mark.top - page.top - page.height / 2);
}

async function showFamily(result, hit, actions, signal) {
  const { collection, layout, request: { scope, snapshot } } = result;
  const box = byId("family");
  const family = valueOf(hit, layout.family);
  box.hidden = true;
  if (family === undefined) return;
  const request = { filter: { eq: { [layout.family]: family } }, scope, snapshot, k: MAX_RELATIVES, count: true, attributes: neededBy([], layout) };
  const member = (relative) => {
    const at = result.hits.findIndex(({ id }) => id === relative.id);
    const open = () => (at < 0 ? showDocument(result, relative, actions) : actions.onSelect(at));
    const properties = { className: isAttachment(relative, layout) ? "attachment" : "", ariaCurrent: relative.id === hit.id ? "true" : null };
    return button(titleOf(relative, layout) || display(relative.id), open, { ...properties, title: relative.id });
  };
  try {
    const { hits, count } = await post(collection, "search", request, signal);
    if (count < 2) return;
    box.replaceChildren(hint(`A family of ${plural(count, "document")}${count > hits.length ? `; the first ${hits.length}` : ""}`), ...hits.map(member));
  } catch (error) {
    if (signal.aborted) return;
    box.replaceChildren(hint(`Its family could not be listed: ${error.message}`));
  }
  box.hidden = false;
}

export const scrollText = (pages) => byId("page").scrollBy(0, 0.9 * pages * byId("page").clientHeight);

// Moves the viewer's left edge to this distance from the window's.
function moveEdge(x) {
  const percent = Math.min(MAX_WIDTH_PERCENT, Math.max(MIN_WIDTH_PERCENT, 100 - (100 * x) / innerWidth));
  byId("search").style.setProperty("--viewer-width", `${percent}%`);
}

byId("splitter").onpointerdown = (event) => {
  event.preventDefault();
  event.target.setPointerCapture(event.pointerId);
};
byId("splitter").onpointermove = ({ target, pointerId, clientX }) => target.hasPointerCapture(pointerId) && moveEdge(clientX);
byId("splitter").onkeydown = ({ key }) => {
  const direction = { ArrowLeft: -1, ArrowRight: 1 }[key];
  if (direction) moveEdge(byId("viewer").getBoundingClientRect().left + direction * WIDTH_STEP_PIXELS);
};
byId("next-mark").onclick = () => stepMark(1);
