// The filters: a control for each attribute, and the conditions that a query's fields stand for.

import { fromJson, toJson } from "./api.js";
import { element, plural } from "./dom.js";
import { caption, display } from "./layout.js";
import { readMarks } from "./privilege.js";

// A text attribute has no control, since it is searched with `match`.
const KINDS = {
  keyword: { control: keywordControl, condition: keywordCondition },
  keywords: { control: keywordControl, condition: keywordCondition },
  integer: { control: (name) => rangeControl(name, { inputMode: "numeric" }), condition: rangeCondition(readInteger) },
  date: { control: (name) => rangeControl(name, { type: "date" }), condition: rangeCondition(String) },
  boolean: { control: booleanControl, condition: booleanCondition },
};
const CHOICES = { yes: (name) => equals(name, true), no: (name) => equals(name, false), "no or not set": (name) => ({ not: equals(name, true) }) };

export const controlFor = (name, kind) => KINDS[kind].control(name);

// Each condition has its `filter`, a `label` for people, and the `fields` of the query that it came from.
export function conditionsOf(query, layout) {
  // Ignoring a filter that can't be applied would show more documents than the link asked for.
  for (const [, name] of [...query.keys()].map((key) => /^(?:is|from|to)\.(.*)/s.exec(key)).filter(Boolean)) {
    if (!layout.filters.includes(name)) throw new Error(`${layout.name} has no attribute “${name}” to filter on.`);
  }
  const typed = layout.filters.map((name) => KINDS[layout.kinds[name]].condition(name, query));
  return [...typed.filter(Boolean), ...query.getAll("pick").map((pick) => pickCondition(pick, layout))];
}

// A click on a facet or on the timeline. It is kept as JSON, so that a value with a ; or a * stays exact.
export const pickOf = (name, value) => toJson([name, value]);

export const exclusionOf = (name, value) => toJson([name, value, "not"]);

function pickCondition(pick, { kinds }) {
  const [name, value, isExcluded] = fromJson(pick);
  const isDate = kinds[name] === "date";
  const filter = isDate ? { range: { [name]: daysOf(value) } } : equals(name, value);
  const label = `${name === "_id" ? "Document" : caption(name)}: ${isExcluded ? "not " : ""}${isDate ? value : display(value, kinds[name])}`;
  return { filter: isExcluded ? { not: filter } : filter, label, fields: [["pick", pick]] };
}

// The documents that pass the filter, and their families.
export function relativesOf(to, { families }) {
  if (families.length === 0) throw new Error("No attribute is named like a family.");
  const each = families.map((by) => ({ related: { by, to } }));
  return each.length > 1 ? { or: each } : each[0];
}

// These conditions apply after families have been added, so they keep relatives out too.
export function withholdingsOf(query, layout) {
  const marks = (field) => query.getAll(field).map((key) => ({ ...readMarks(key), fields: [[field, key]] }));
  const documents = marks("withhold").map(({ filter, label, fields }) => ({ filter: { not: filter }, label: `Withheld: ${filter.in?._id ? plural(filter.in._id.length, "named document") : `documents marked ${label}`}`, fields, marked: label }));
  const families = marks("withhold_families").map(({ filter, label, fields }) => ({
    filter: { not: relativesOf(filter, layout) },
    label: `Withheld: families with a document marked ${label}`,
    fields,
    familiesOf: label,
  }));
  const groups = query.getAll("withhold_groups").map((key) => {
    const [by, ...ids] = fromJson(key);
    const label = `Withheld: documents with the same ${caption(by).toLowerCase()} as ${plural(ids.length, "withheld hit")}`;
    return { filter: { not: { related: { by, to: { in: { _id: ids } } } } }, label, fields: [["withhold_groups", key]] };
  });
  return [...documents, ...families, ...groups];
}

// The first and last day of a year, a month or a day.
function daysOf(period) {
  const [year, month, day] = period.split("-");
  if (day) return { gte: period, lte: period };
  if (!month) return { gte: `${year}-01-01`, lte: `${year}-12-31` };
  const last = new Date(`${period}-01T00:00:00Z`);
  last.setUTCMonth(Number(month), 0);
  return { gte: `${period}-01`, lte: `${period}-${last.getUTCDate()}` };
}

export function scopeOf(text, { scope, kinds }) {
  if (!text) return undefined;
  if (kinds[scope] === "integer") return readInteger(text);
  // Any other text is sent as it was typed, and the node refuses it if it doesn't fit.
  return kinds[scope] === "boolean" && /^(true|false)$/.test(text) ? text === "true" : text;
}

export function readInteger(text) {
  if (!/^-?\d+$/.test(text)) throw new Error(`“${text}” is not a whole number.`);
  return BigInt(text);
}

const equals = (name, value) => ({ eq: { [name]: value } });

function field(tag, properties, ...children) {
  const made = element(tag, properties, ...children);
  made.setAttribute("form", "query");
  return made;
}

function keywordControl(name) {
  return field("input", { name: `is.${name}`, ariaLabel: name, placeholder: "Type a value, or *part*", autocomplete: "off" });
}

function keywordCondition(name, query) {
  const values = (query.get(`is.${name}`) ?? "").split(";").map((value) => value.trim()).filter(Boolean);
  if (values.length === 0) return null;
  const { exact = [], patterns = [] } = Object.groupBy(values, (value) => (value.includes("*") ? "patterns" : "exact"));
  const among = { in: { [name]: exact } };
  const filter = patterns.length > 0 ? { or: [among, ...patterns.map((pattern) => ({ like: { [name]: pattern } }))] } : among;
  return { filter, label: `${caption(name)}: ${values.join(" or ")}`, fields: [[`is.${name}`]], typed: exact.map((value) => ({ name, value })) };
}

function rangeControl(name, properties) {
  const end = (side) => field("input", { name: `${side}.${name}`, placeholder: side, ariaLabel: `${name} ${side}`, ...properties });
  return element("span", { className: "pair" }, end("from"), end("to"));
}

function rangeCondition(read) {
  return (name, query) => {
    const [from, to] = ["from", "to"].map((side) => query.get(`${side}.${name}`) || undefined);
    if (!from && !to) return null;
    const label = [`${caption(name)}:`, from && `from ${from}`, to && `through ${to}`].filter(Boolean).join(" ");
    const filter = { range: { [name]: { gte: from && read(from), lte: to && read(to) } } };
    return { filter, label, fields: [[`from.${name}`], [`to.${name}`]] };
  };
}

function booleanControl(name) {
  const choices = Object.keys(CHOICES).map((choice) => new Option(choice));
  return field("select", { name: `is.${name}`, ariaLabel: name }, new Option("any", ""), ...choices);
}

function booleanCondition(name, query) {
  const choice = query.get(`is.${name}`);
  if (!choice) return null;
  if (!Object.hasOwn(CHOICES, choice)) throw new Error(`${name} can't be “${choice}”.`);
  return { filter: CHOICES[choice](name), label: `${caption(name)}: ${choice}`, fields: [[`is.${name}`]] };
}
