// Turns a query, which is the fields of the address after "#search?", into a request for the API.

import { fetchDocument, post } from "./api.js";
import { conditionsOf, readInteger, scopeOf, withholdingsOf } from "./filters.js";
import { looksLikeExpression } from "./reading.js";

export const PAGE = 50;
// Without a vector, a document is searched for by its first words.
const LIKE_CHARACTERS = 4000;
// Scripts in which each character is a token.
const UNSPACED = "\\p{sc=Han}\\p{sc=Hiragana}\\p{sc=Katakana}\\p{sc=Hangul}";
const WORD = new RegExp(`[${UNSPACED}]|(?:(?![${UNSPACED}])[\\p{L}\\p{M}\\p{N}])+`, "gu");

const AS_WORDS = "Read as words: a document with any of them matches";

// Those who know dtSearch write operators in lower case.
function lowercaseOperatorHint(typed) {
  const [, word] = /(?:^|\s)(and|or|not)\s/i.exec(typed) ?? [];
  return word ? ` “${word}” is one of those words: for the operator, write ${word.toUpperCase()} or choose dtSearch.` : "";
}

const allOf = (conditions) => (conditions.length > 1 ? { and: conditions } : conditions[0]);

// Gives the request, and how the box was read: in a sentence (`said`), and as an `expression` if it was one.
export async function plan(query, layout, signal) {
  const collection = layout.name;
  const where = { scope: scopeOf(query.get("scope"), layout), snapshot: query.has("snapshot") ? readInteger(query.get("snapshot")) : undefined };
  const { ranking, ...reading } = await readBox(query, collection, where, signal);
  const conditions = [
    ...(reading.expression ? [{ match: reading.expression }] : []),
    ...conditionsOf(query, layout).map(({ filter }) => filter),
    ...(query.has("match") ? [{ match: query.get("match") }] : []),
  ];
  let request = { ...ranking, ...where, filter: allOf(conditions) };
  // The search must read the snapshot whose expansions are shown.
  request.snapshot ??= reading.explained?.snapshot;

  const by = query.get("families");
  const sort = sortOf(query);
  if (ranking && (by || sort)) {
    request = await unranked(collection, request, signal);
    reading.said = `${AS_WORDS}. Families, sorts and samples are not ranked.${query.has("like") ? "" : lowercaseOperatorHint(query.get("q"))}`;
  }
  if (by && request.filter) request.filter = { related: { by, to: request.filter } };
  const withholdings = withholdingsOf(query, layout);
  request.filter = allOf([request.filter, ...withholdings.map(({ filter }) => filter)].filter(Boolean));
  const sampleSize = query.has("seed") ? Number(readInteger(query.get("size") ?? "")) : undefined;
  const page = { k: Math.min(PAGE, sampleSize ?? PAGE), count: true, profile: true, watch: true, include: ["text", "attributes", "highlights"] };
  return { collection, ...reading, sampleSize, relatedBy: by, withholdings, request: { ...request, sort, ...page } };
}

// What is wrong with the values that were typed into filters. One that is misspelt finds nothing, which a result that
// other values fill would hide.
export async function doubtsAboutValues({ collection, request: { scope, snapshot } }, conditions, signal) {
  const has = async (filter) => (await post(collection, "search", { filter, scope, snapshot, k: 1 }, signal)).hits.length > 0;
  const doubts = [];
  for (const { name, value } of conditions.flatMap(({ typed = [] }) => typed)) {
    const exact = { eq: { [name]: value } };
    const inOtherCase = !value.includes("?") && (await has({ and: [{ like: { [name]: value } }, { not: exact }] }));
    if (inOtherCase) doubts.push(`Some documents have “${value}” as their ${name} in another case, and this filter misses them. A value with a * ignores case.`);
    else if (!(await has(exact))) doubts.push(`No document has “${value}” as its ${name}.`);
  }
  return doubts;
}

function sortOf(query) {
  if (query.has("seed")) return { sample: query.get("seed") };
  return query.has("sort") ? { by: query.get("sort"), descending: query.has("descending") } : undefined;
}

async function readBox(query, collection, where, signal) {
  if (query.has("like")) {
    const { vector, text = "" } = await fetchDocument(collection, query.get("like"), where.snapshot, signal);
    const ranking = vector ? { vector } : { text: text.slice(0, LIKE_CHARACTERS).toWellFormed() };
    return { ranking, said: `Ranked by likeness to the ${vector ? "meaning" : "first words"} of ${query.get("like")}.` };
  }
  const typed = query.get("q");
  if (!typed) return { said: "With nothing in the box, every document that passes the filters is listed." };
  if (query.get("read") === "meaning") {
    // The request keeps the vector, so that later pages and exports rank by the very same one.
    const { vectors } = await post(collection, "embed", { texts: [typed], as: "query" }, signal);
    return { ranking: { vector: vectors[0] }, said: "Read as a sentence, and ranked by meaning. Quotes and operators have no effect." };
  }
  if (query.get("read") === "dtsearch") {
    const explained = await post(collection, "explain", { match: typed, syntax: "dtsearch", ...where }, signal);
    return { explained, expression: explained.match, said: "Read as dtSearch, and run as" };
  }
  if (looksLikeExpression(typed)) return { expression: typed, said: "Read as a Boolean search:" };
  return { ranking: { text: typed }, said: `${AS_WORDS}, and the best come first.${lowercaseOperatorHint(typed)}` };
}

// Rewrites a search by words as a filter that passes the same documents, because families, sorts, samples and patches
// need a filter. Only the node knows exactly how a text is cut into words, so the rewrite is checked: the words, the
// filter and both together must have the same count at one snapshot.
export async function unranked(collection, { text, vector, filter, scope, snapshot }, signal) {
  if (vector) throw new Error("A search by meaning ranks every document, so it has no set of hits to sort, sample, tag or add families to.");
  if (text === undefined) return { filter, scope, snapshot };
  const words = [...new Set(text.match(WORD))].map((word) => `"${word}"`);
  const anyWord = allOf([words.length > 0 ? { match: words.join(" OR ") } : { or: [] }, ...(filter ? [filter] : [])]);
  const count = (request) => post(collection, "search", { ...request, scope, k: 1, count: true }, signal);
  const ranked = await count({ text, filter, snapshot });
  const others = await Promise.all([{ text }, {}].map((it) => count({ ...it, filter: anyWord, snapshot: ranked.snapshot })));
  if (others.some((other) => other.count !== ranked.count)) throw new Error("For this, write the words as a Boolean search, with OR between them.");
  return { filter: anyWord, scope, snapshot: ranked.snapshot };
}
