// One control for each attribute of the collection, and the filter that they add up to.

import { element } from "./dom.js";

// A text attribute has none, since it is searched with `match`.
const controls = { keyword, keywords: keyword, integer, date, boolean };

// Fills `fieldset`, and returns a function that reads the conditions.
export function showFilters(fieldset, attributes) {
  const filterable = Object.entries(attributes).filter(([, kind]) => Object.hasOwn(controls, kind));
  const made = filterable.map(([name, kind]) => ({ name, ...controls[kind](name) }));
  fieldset.replaceChildren(...made.map(({ name, inputs }) => element("label", {}, name, inputs)));
  return () => made.map(({ read }) => read()).filter(Boolean);
}

const SCOPES = {
  keyword: { pattern: ".*", read: String },
  integer: { pattern: "-?[0-9]+", read: BigInt },
  boolean: { pattern: "true|false", read: (text) => text === "true" },
};

// Shows `label` if the collection has scopes, and returns a function that reads the one that is typed there.
export function showScope(label, name, kind) {
  const [caption, input] = label.children;
  label.hidden = !SCOPES[kind];
  caption.textContent = `Scope: one ${name}`;
  Object.assign(input, { value: "", pattern: SCOPES[kind]?.pattern ?? ".*" });
  return () => (input.value ? SCOPES[kind].read(input.value) : undefined);
}

function keyword(name) {
  const inputs = element("input", { name, placeholder: "any, or values with ; between" });
  const values = () => inputs.value.split(";").map((value) => value.trim()).filter(Boolean);
  return { inputs, read: () => values().length > 0 && { in: { [name]: values() } } };
}

function integer(name) {
  const end = (placeholder) =>
    element("input", { name: `${name}-${placeholder}`, placeholder, pattern: "-?[0-9]+", ariaLabel: `${name} ${placeholder}` });
  const [from, to] = [end("from"), end("to")];
  const limit = (input) => (input.value ? BigInt(input.value) : undefined);
  const read = () => (from.value || to.value) && { range: { [name]: { gte: limit(from), lte: limit(to) } } };
  return { inputs: element("span", { className: "pair" }, from, to), read };
}

function date(name) {
  const end = (side) => element("input", { name: `${name}-${side}`, type: "date", ariaLabel: `${name} ${side}` });
  const [from, to] = [end("from"), end("to")];
  const read = () => (from.value || to.value) && { range: { [name]: { gte: from.value || undefined, lte: to.value || undefined } } };
  return { inputs: element("span", { className: "pair" }, from, to), read };
}

function boolean(name) {
  const conditions = {
    any: null,
    yes: { eq: { [name]: true } },
    no: { eq: { [name]: false } },
    "no or not set": { not: { eq: { [name]: true } } },
  };
  const inputs = element("select", { name }, ...Object.keys(conditions).map((choice) => new Option(choice)));
  return { inputs, read: () => conditions[inputs.value] };
}
