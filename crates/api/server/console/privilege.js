// Recognizes marks of privilege for the table's badges, by the rules in `vocabulary.json`. What stops an export, only a node says.

import { fromJson, toJson } from "./api.js";
import words from "./vocabulary.js";

const METADATA = new RegExp(`^(?:(?:${words.metadata.join("|")})s?[ _.-]*)+$`, "i");
const TRAITS = new Map(Object.entries(words.traits).map(([name, it]) => [name, testOf(it)]));

function testOf({ has, like, among = [], outside }) {
  const [pattern, blanked] = [has && new RegExp(has, "i"), outside && new RegExp(outside, "gi")];
  return (text) => {
    const rest = blanked ? text.replace(blanked, " ") : text;
    return pattern?.test(rest) || (like && hasTrait(rest, like)) || among.includes(rest.trim().toLowerCase());
  };
}

export const hasTrait = (text, trait) => TRAITS.get(trait)(text);

const hasAll = (traits, has) => (traits ?? []).every((it) => (it.startsWith("!") ? !has(it.slice(1)) : has(it)));

// Whether the attribute is known to describe the document itself. Any other may hold the reviewers' work.
export const isMetadata = (name, scope) => !hasTrait(name, "privilege") && (name === scope || (name.length <= words.longest_metadata && METADATA.test(name)));

// The attributes that can hold a mark, each with the rules that can apply to its values.
export function privilegeFieldsOf(kinds, scope) {
  const fields = Object.entries(kinds).map(([name, kind]) => {
    const has = (trait) => ({ scope: name === scope, metadata: isMetadata(name, scope) })[trait] ?? hasTrait(name, trait);
    const rules = words.rules.filter((rule) => (rule.kinds?.includes(kind) ?? true) && hasAll(rule.name, has));
    return { name, kind, rules: rules.slice(0, rules.findIndex(({ value }) => !value) + 1) };
  });
  return fields.filter(({ rules }) => rules.some(({ verdict }) => verdict === "privileged"));
}

// The hit's values of one of those attributes that mark it as privileged.
export function marksOn({ attributes = {} }, { name, rules }) {
  const verdictOn = (value) => rules.find((rule) => hasAll(rule.value, (trait) => hasTrait(String(value), trait))).verdict;
  return Object.hasOwn(attributes, name) ? [attributes[name]].flat().filter((value) => verdictOn(value) === "privileged") : [];
}

// Of a text or a date, what counts is that it is there.
export const countsByPresence = ({ kind }) => kind === "text" || kind === "date";

// How the address names some marks of one attribute.
export function keyOfMarks(field, values) {
  if (field.kind === "boolean" && values[0] === true && !field.name.startsWith("[")) return field.name;
  return toJson([field.name, ...(countsByPresence(field) ? [] : values)]);
}

// The filter for the documents that have one of those marks, and a label for people.
export function readMarks(key) {
  if (!key.startsWith("[")) return { filter: { eq: { [key]: true } }, label: key };
  const [name, ...values] = fromJson(key);
  if (values.length === 0) return { filter: { exists: name }, label: name };
  return { filter: { in: { [name]: values } }, label: `${name}: ${values.join(" or ")}` };
}
