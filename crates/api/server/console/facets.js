// The counts beside and above the table. They are asked for after the hits, at the same snapshot, and only for the
// attributes that are open, since a facet reads every value of its attribute.

import { post } from "./api.js";
import { button, byId, element, hint, number, plural } from "./dom.js";
import { controlFor, exclusionOf, pickOf } from "./filters.js";
import { caption, display } from "./layout.js";

const FIRST_VALUES = 5;
const MORE_VALUES = 200;
const MAX_BARS = 160;
const MAX_LABELS = 8;
// A longer run of empty periods is drawn as a break, or one misdated message would squeeze all the rest.
const LONGEST_GAP = 6;

let sections = [];
// The search whose matches are counted, with its abort `signal` and the handler `onPick` for a click. Null if there is none.
let counted = null;

export function showFilters(layout) {
  sections = layout.filters.map((name) => {
    const values = element("div", { className: "values" });
    const parts = [element("summary", {}, caption(name)), values, controlFor(name, layout.kinds[name])];
    const details = element("details", { open: layout.openFacets.includes(name) }, ...parts);
    const section = { name, kind: layout.kinds[name], details, values };
    details.ontoggle = () => countFacet(section, FIRST_VALUES);
    return section;
  });
  byId("filters").replaceChildren(...sections.map(({ details }) => details));
}

export function clearFacets() {
  counted = null;
  for (const { values } of sections) values.replaceChildren();
  byId("timeline").hidden = true;
}

export function showFacets(search, layout) {
  counted = search;
  return Promise.all([...sections.map((section) => countFacet(section, FIRST_VALUES)), layout.date && showTimeline(layout.date)]);
}

// Fills `box` with what `draw` makes of the counts, unless another search has begun meanwhile.
async function count(box, name, facet, draw) {
  const search = counted;
  const { text, vector, filter, scope, snapshot } = search.request;
  const request = { text, vector, filter, scope, snapshot, k: 1, facets: { [name]: facet } };
  const parts = await post(search.collection, "search", request, search.signal)
    .then(({ facets }) => draw(facets[name]), (error) => [hint(`Not counted: ${error.message}`)]);
  if (search === counted) box.replaceChildren(...parts);
}

function countFacet(section, top) {
  const { name, kind, details, values } = section;
  if (!counted || !details.open) return undefined;
  const isDate = kind === "date";
  return count(values, name, isDate ? { per: "year" } : { top: top + 1 }, (counts) => {
    const most = Math.max(...counts.map((it) => it.count));
    const rows = (isDate ? counts : counts.slice(0, top)).map(({ value, count }) => {
      const label = isDate ? value : display(value, kind);
      const row = button([element("span", {}, label), element("i", {}, number(count))], () => counted.onPick(pickOf(name, value)), { className: "facet", title: label });
      row.style.setProperty("--share", `${(100 * count) / most}%`);
      const exclude = button("−", () => counted.onPick(exclusionOf(name, value)), { className: "quiet exclude", title: "Leave these out", ariaLabel: `Leave out ${label}` });
      return element("div", { className: "facet-row" }, row, exclude);
    });
    if (isDate || counts.length <= top) return rows;
    return [...rows, top < MORE_VALUES ? button("More", () => countFacet(section, MORE_VALUES), { className: "quiet" }) : hint(`The ${top} commonest`)];
  });
}

async function showTimeline(name) {
  const box = byId("timeline");
  box.replaceChildren();
  box.hidden = false;
  let months = [];
  await count(box, name, { per: "month" }, (counts) => {
    months = counts;
    return chart(name, withGaps(counts).length > MAX_BARS ? byYear(counts) : counts);
  });
  if (months.length === 1 && counted) await count(box, name, { per: "day" }, (counts) => chart(name, counts));
}

function byYear(months) {
  const years = Map.groupBy(months, ({ value }) => value.slice(0, 4));
  return [...years].map(([value, own]) => ({ value, count: own.reduce((sum, { count }) => sum + count, 0) }));
}

// Numbers years, months or days consecutively.
function ordinal(period) {
  const [year, month, day] = period.split("-").map(Number);
  return day ?? (month ? 12 * year + month : year);
}

function withGaps(counts) {
  return counts.flatMap((period, at) => {
    const missing = at === 0 ? 0 : ordinal(period.value) - ordinal(counts[at - 1].value) - 1;
    return [...(missing > LONGEST_GAP ? [{ isBreak: true }] : Array(missing).fill({})), period];
  });
}

function chart(name, counts) {
  if (counts.length === 0) return [hint(`No document here has a value for ${name}.`)];
  const slots = withGaps(counts);
  const most = Math.max(...counts.map((it) => it.count));
  let nextLabel = 0;
  return slots.map(({ value, count, isBreak }, at) => {
    if (!value) return element("span", { className: isBreak ? "break" : "" });
    const title = `${value}: ${plural(count, "document")}`;
    const bar = button([], () => counted.onPick(pickOf(name, value)), { title, ariaLabel: title, tabIndex: at === 0 ? 0 : -1, onkeydown: stepAlong });
    bar.style.setProperty("--share", `${(100 * count) / most}%`);
    if (at >= nextLabel && (slots.length <= MAX_LABELS || at < slots.length * 0.93)) {
      bar.dataset.label = value;
      nextLabel = at + slots.length / MAX_LABELS;
    }
    return bar;
  });
}

// The timeline is one stop for the Tab key, and the arrows move within it.
function stepAlong({ key, target }) {
  const bars = [...byId("timeline").querySelectorAll("button")];
  const step = { ArrowLeft: -1, ArrowRight: 1 }[key];
  if (step) bars[bars.indexOf(target) + step]?.focus();
}
