// Recognizes the documents that are marked as privileged. The command line has the same rule, in `privilege.rs`.
//
// A mark is any value but no in an attribute whose name mentions privilege or redaction, whatever its type. So "Yes", 1,
// "Partial" and a date all count. A tag that mentions either is a mark too.

import { fromJson, toJson } from "./api.js";
import words from "./vocabulary.js";

const PRIVILEGE = new RegExp(words.privilege, "i");
const DENIAL = new RegExp(words.denial, "gi");
const REDACTION = new RegExp(words.redaction, "i");
const CLASSIFYING = new RegExp(words.classifying, "i");
const METADATA = new RegExp(`^(?:(?:${words.metadata.join("|")})s?[ _.-]*)+$`, "i");

const claimsPrivilege = (text) => PRIVILEGE.test(text.replace(DENIAL, " "));
const spellingsOf = (flag) => (flag ? words.yes : words.no);

// Whether the attribute is known to describe the document itself. Any other may hold the reviewers' work.
export const isMetadata = (name, scope) => !PRIVILEGE.test(name) && (name === scope || (name.length <= words.longest_metadata && METADATA.test(name)));

// The attributes that can hold a mark. Each has a test of one value, and a filter that passes at least the marked documents.
export function privilegeFieldsOf(kinds, scope) {
  const likeAny = (name, patterns) => ({ or: patterns.map((pattern) => ({ like: { [name]: pattern } })) });
  return Object.entries(kinds).flatMap(([name, kind]) => {
    if (!PRIVILEGE.test(name)) {
      const holdsTags = kind.startsWith("keyword") && (!isMetadata(name, scope) || CLASSIFYING.test(name));
      return holdsTags ? [{ name, kind, isMark: claimsPrivilege, candidates: likeAny(name, words.privilege_likes) }] : [];
    }
    // The answer that clears a document is no, unless the name is like "not_privileged".
    const clearing = !claimsPrivilege(name);
    const cleared = { boolean: { eq: { [name]: clearing } }, integer: { eq: { [name]: Number(clearing) } }, keyword: likeAny(name, spellingsOf(clearing)) };
    const candidates = { and: [{ exists: name }, { not: cleared[kind] ?? { or: [] } }] };
    return [{ name, kind, isMark: (value) => isAnswerOtherThan(clearing, name, String(value)), candidates }];
  });
}

function isAnswerOtherThan(clearing, name, value) {
  const word = value.trim().toLowerCase();
  if (spellingsOf(clearing).includes(word) || words.blank.includes(word)) return false;
  // A denial clears only what it denies, so "not privileged" is no answer to whether to redact.
  return !PRIVILEGE.test(value) || REDACTION.test(value) !== REDACTION.test(name) || claimsPrivilege(value);
}

// The values with which the hit is marked in one of those attributes.
export const marksOn = ({ attributes = {} }, { name, isMark }) => (Object.hasOwn(attributes, name) ? [attributes[name]].flat().filter(isMark) : []);

// How the address names some marks of one attribute. Of a text or a date, what counts is that it is there, so the values are left out.
export function keyOfMarks({ name, kind }, values) {
  if (kind === "boolean" && values[0] === true && !name.startsWith("[")) return name;
  return toJson([name, ...(kind === "text" || kind === "date" ? [] : values)]);
}

// The filter for the documents that have one of those marks, and a label for people.
export function readMarks(key) {
  if (!key.startsWith("[")) return { filter: { eq: { [key]: true } }, label: key };
  const [name, ...values] = fromJson(key);
  if (values.length === 0) return { filter: { exists: name }, label: name };
  return { filter: { in: { [name]: values } }, label: `${name}: ${values.join(" or ")}` };
}
