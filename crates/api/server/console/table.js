// The table of results. Each hit is a row of cells, with an excerpt under it.

import { pageAfter } from "./api.js";
import { button, byId, element, showError } from "./dom.js";
import { caption, display, isAttachment, titleOf, valueOf } from "./layout.js";
import { marksOn } from "./privilege.js";
import { excerptOf } from "./text.js";

const SORTABLE = ["keyword", "integer", "date", "boolean"];

let drawn = null;

// The browser remembers which columns the user has chosen for each collection.
const storageKey = (layout) => `tideline-columns/${layout.name}`;

export function columnsOf(layout) {
  const chosen = JSON.parse(localStorage.getItem(storageKey(layout)));
  return chosen?.filter((name) => Object.hasOwn(layout.kinds, name)) ?? layout.columns;
}

const isRanked = ({ text, vector }) => text !== undefined || vector !== undefined;

// `onSort` is left out where the order can't be changed.
export function showTable(result, { onSelect, onSort }) {
  drawn = { result, onSelect, onSort };
  showColumnChoices(result.layout);
  redraw();
  byId("scroller").scrollTo(0, 0);
}

function redraw() {
  const { layout, request, hits } = drawn.result;
  drawn.columns = columnsOf(layout);
  const score = isRanked(request) ? [element("th", { className: "score" }, "Score")] : [];
  const headings = [element("th", { className: "rank" }, "#"), element("th", { className: "id" }, "Document"), ...drawn.columns.map(heading), ...score];
  byId("hits").replaceChildren(element("thead", {}, element("tr", {}, ...headings)));
  byId("hits").style.setProperty("--columns", headings.length);
  addRows(hits);
}

function heading(name) {
  const { result: { layout, request: { sort } }, onSort } = drawn;
  const isSorted = sort?.by === name;
  const canSort = onSort && SORTABLE.includes(layout.kinds[name]);
  const label = canSort ? button(caption(name), () => onSort(name), { title: `Sort by ${name}` }) : caption(name);
  const ariaSort = isSorted ? (sort.descending ? "descending" : "ascending") : null;
  return element("th", { className: name === layout.title ? "title" : layout.kinds[name], ariaSort }, label);
}

export const addRows = (hits) => hits.forEach((hit) => byId("hits").append(row(hit, byId("hits").tBodies.length)));

export function redrawRow(at) {
  const old = byId("hits").tBodies[at];
  old.replaceChildren(...row(drawn.result.hits[at], at).children);
}

function row(hit, at) {
  const { layout, request, hits, selected } = drawn.result;
  const family = valueOf(hit, layout.family);
  const continuesFamily = at > 0 && family !== undefined && family === valueOf(hits[at - 1], layout.family);
  const cells = [
    element("td", { className: "rank" }, String(at + 1)),
    element("td", { className: `id ${isAttachment(hit, layout) ? "attachment" : ""}`, title: hit.id }, display(hit.id)),
    ...drawn.columns.map((name) => cell(hit, name, layout)),
    ...(isRanked(request) ? [element("td", { className: "score", title: `bits ${hit.score_bits}` }, hit.score.toPrecision(4))] : []),
  ];
  const excerpt = element("td", { colSpan: cells.length - 1 }, ...excerptOf(hit));
  const properties = { className: `hit ${continuesFamily ? "relative" : ""}`, onclick: () => drawn.onSelect(at) };
  const rows = [element("tr", {}, ...cells), element("tr", { className: "excerpt" }, element("td"), excerpt)];
  return mark(element("tbody", properties, ...rows), at === selected);
}

function cell(hit, name, layout) {
  const value = valueOf(hit, name);
  const kind = layout.kinds[name];
  const title = name === layout.title ? titleOf(hit, layout) : display(value, kind);
  if (layout.tags.includes(name)) return element("td", { title }, ...(value ?? []).map((tag) => element("span", { className: "tag" }, display(tag))));
  if (name === layout.title) return element("td", { title, className: "title" }, ...privilegeBadges(hit, layout), title);
  return element("td", { title }, kind === "date" ? title.slice(0, 10) : title);
}

function privilegeBadges(hit, { privilegeFields }) {
  const marked = privilegeFields.filter((field) => marksOn(hit, field).length > 0);
  const labels = marked.map(({ name, kind }) => (kind === "boolean" ? caption(name) : "Privileged"));
  return marked.length === 0 ? [] : [element("span", { className: "tag privileged", title: marked.map(({ name }) => name).join(", ") }, labels.includes("Privileged") ? "Privileged" : labels[0])];
}

// Only the selected row is a stop for the Tab key.
const mark = (body, isSelected) => Object.assign(body, { ariaCurrent: isSelected ? "true" : null, tabIndex: isSelected ? 0 : -1 });

export function markSelected(at, takesFocus) {
  for (const body of byId("hits").querySelectorAll("[aria-current]")) mark(body, false);
  const body = mark(byId("hits").tBodies[at], true);
  if (!takesFocus) return;
  body.focus({ preventScroll: true });
  body.scrollIntoView({ block: "nearest" });
}

// The hits came with only the attributes that the table showed then.
async function fetchColumn(result, name) {
  const { collection, request, hits } = result;
  if (!request.attributes || request.attributes.includes(name) || hits.length === 0) return;
  request.attributes = [...request.attributes, name];
  const shown = new Map(hits.map((hit) => [hit.id, hit]));
  const listing = { filter: { in: { _id: [...shown.keys()] } }, scope: request.scope, snapshot: request.snapshot, k: shown.size, attributes: [name] };
  for (const { id, attributes } of (await pageAfter(collection, listing)).hits) {
    if (!shown.get(id).isCoded) Object.assign(shown.get(id).attributes, attributes);
  }
  if (drawn.result === result) redraw();
}

function showColumnChoices(layout) {
  const choice = (name) => {
    const onchange = ({ target }) => {
      const others = columnsOf(layout).filter((it) => it !== name);
      localStorage.setItem(storageKey(layout), JSON.stringify(target.checked ? [...others, name] : others));
      redraw();
      if (target.checked) fetchColumn(drawn.result, name).catch((error) => showError(byId("search-error"), error));
    };
    const box = element("input", { type: "checkbox", checked: columnsOf(layout).includes(name), onchange });
    return element("label", { className: "inline" }, box, caption(name));
  };
  byId("columns").replaceChildren(...Object.keys(layout.kinds).map(choice));
}

byId("excerpts").onchange = ({ target }) => byId("hits").classList.toggle("compact", !target.checked);
