// Turns a query, which is the fields of the address after "#search?", into a request for the API.

import { fetchDocument, fromJson, pageAfter, post } from "./api.js";
import { conditionsOf, readInteger, scopeOf, withholdingsOf } from "./filters.js";
import { neededBy } from "./layout.js";
import { looksLikeExpression } from "./reading.js";
import { columnsOf } from "./table.js";

export const PAGE = 50;
export const PAGE_OF_IDS = 50_000;
const DEFAULT_WINDOW = 1000;
// Without a vector, a document is searched for by its first words.
const LIKE_CHARACTERS = 4000;
// An import begins each other reading of a page with a line of this letter, which all such pages have in common.
const READING_GAP = "\nǂ";
// Each takes two searches, and a batch has at most a thousand.
const MAX_CHECKED_VALUES = 500;
// Scripts in which each character is a token.
const UNSPACED = "\\p{sc=Han}\\p{sc=Hiragana}\\p{sc=Katakana}\\p{sc=Hangul}";
const WORD = new RegExp(`[${UNSPACED}]|(?:(?![${UNSPACED}])[\\p{L}\\p{M}\\p{N}])+`, "gu");

const AS_WORDS = "Read as words: a document with any of them matches";
const BY_CLOSENESS = "Every document that is close enough in meaning matches";

// Those who know dtSearch write operators in lower case.
function lowercaseOperatorHint(typed) {
  const [, word] = /(?:^|\s)(and|or|not)\s/i.exec(typed) ?? [];
  return word ? ` “${word}” is one of those words: for the operator, write ${word.toUpperCase()} or choose dtSearch.` : "";
}

const allOf = (conditions) => (conditions.length > 1 ? { and: conditions } : conditions[0]);

// Gives the request, and how the box was read: in a sentence (`said`), and as an `expression` if it was one.
// `newest` may give the snapshot to read if the query names none.
export async function plan(query, layout, newest, signal) {
  const collection = layout.name;
  const pinned = query.get("snapshot") ?? query.get("drawn_at");
  const where = { scope: scopeOf(query.get("scope"), layout), snapshot: pinned === null ? newest : readInteger(pinned) };
  const { ranking, near = ranking?.vector && [ranking.vector], ...reading } = await readBox(query, collection, where, signal);
  const conditions = [
    ...(reading.expression ? [{ match: reading.expression }] : []),
    ...conditionsOf(query, layout).map(({ filter }) => filter),
    ...(query.has("match") ? [{ match: query.get("match") }] : []),
    newSince(query.get("new_since"), layout),
    atLeast(query.get("at_least"), near),
    query.has("among") && { in: { _id: fromJson(query.get("among")) } },
  ].filter(Boolean);
  let request = { ...ranking, ...where, filter: allOf(conditions) };
  // The search must read the snapshot whose expansions are shown.
  request.snapshot ??= reading.explained?.snapshot;

  const by = query.get("families");
  const sort = sortOf(query);
  if (ranking && (by || sort)) {
    request = await unranked(collection, request, signal);
    reading.said = `${ranking.vector ? BY_CLOSENESS : AS_WORDS}. Families, sorts and samples are not ranked.${ranking.vector || query.has("like") ? "" : lowercaseOperatorHint(query.get("q"))}`;
  }
  if (by && request.filter) request.filter = { related: { by, to: request.filter } };
  const withholdings = withholdingsOf(query, layout);
  const beforeWithholding = withholdings.some(({ familiesOf }) => familiesOf) ? await counted(collection, request, signal) : undefined;
  request.snapshot ??= beforeWithholding?.request.snapshot;
  request.filter = allOf([request.filter, ...withholdings.map(({ filter }) => filter)].filter(Boolean));
  const sampleSize = query.has("seed") ? Number(readInteger(query.get("size") ?? "")) : undefined;
  const collapse = query.has("collapse") ? { by: query.get("collapse") } : undefined;
  if (collapse && (by || sampleSize)) throw new Error("A search that keeps only the first hit of each group can't have families or a sample.");
  const page = { k: Math.min(PAGE, sampleSize ?? PAGE), count: true, profile: true, watch: true };
  const content = { include: request.vector ? ["excerpt", "passage"] : ["excerpt"], attributes: neededBy(columnsOf(layout), layout) };
  const { sample, snapshot } = sampleSize === undefined ? request : await draw(collection, { ...request, sort }, sampleSize, signal);
  return { collection, ...reading, sample, like: query.get("like"), isCut: query.has("cut"), relatedBy: by, withholdings, beforeWithholding, request: { ...request, snapshot, sort, collapse, ...page, ...content } };
}

async function counted(collection, search, signal) {
  // Rank fusion would count only its window.
  const request = { ...search, fusion: search.text !== undefined && search.vector ? { sum: { text: 1, vector: 1 } } : undefined, k: 1, count: true };
  const { count, snapshot } = await post(collection, "search", request, signal);
  return { request: { ...request, snapshot }, count };
}

// A sample is drawn once, as a set of ids. A second draw would give others if some had been hidden from the user meanwhile.
async function draw(collection, request, size, signal) {
  const sample = new Set();
  let page;
  do {
    page = await pageAfter(collection, { ...request, snapshot: page?.snapshot ?? request.snapshot, k: Math.min(size - sample.size, PAGE_OF_IDS) }, page?.hits.at(-1), signal);
    page.hits.forEach(({ id }) => sample.add(id));
  } while (page.hits.length === PAGE_OF_IDS && sample.size < size);
  return { sample, snapshot: page.snapshot };
}

export function newSince(typed, { kinds }) {
  if (!typed) return undefined;
  if (Object.hasOwn(kinds, "_written")) throw new Error("This collection has an attribute of its own named _written, so it can't tell what is new.");
  return { range: { _written: { gt: readInteger(typed) } } };
}

function atLeast(typed, vectors) {
  if (!typed) return undefined;
  if (!vectors) throw new Error("A least score needs a search by meaning, or by the likeness to a document that has a vector.");
  if (!Number.isFinite(Number(typed))) throw new Error(`“${typed}” is not a score, such as 0.5.`);
  return allOf(vectors.map((vector) => ({ similar: { vector, gte: Number(typed) } })));
}

// Whether the search chooses a set of documents, which can be sorted, sampled and tagged. A vector alone ranks them all.
export const hasSetOfHits = ({ text, vector, filter }) => !vector || (text === undefined && requiresCloseness(filter));

// The window of rank fusion, if the search has that.
export const windowOf = ({ text, vector, fusion }) => (text !== undefined && vector && !fusion?.sum ? (fusion?.rrf?.window ?? DEFAULT_WINDOW) : undefined);

const requiresCloseness = (filter) => Boolean(filter?.similar ?? filter?.and?.some(requiresCloseness));

// What is wrong with the values that were typed into filters. One that is misspelt finds nothing, which a result that
// other values fill would hide.
export async function doubtsAboutValues({ collection, request: { scope, snapshot } }, conditions, signal) {
  const typed = conditions.flatMap(({ typed = [] }) => typed).slice(0, MAX_CHECKED_VALUES);
  if (typed.length === 0) return [];
  const filters = typed.flatMap(({ name, value }) => {
    const exact = { eq: { [name]: value } };
    return [exact, value.includes("?") ? { or: [] } : { and: [{ like: { [name]: value } }, { not: exact }] }];
  });
  const { answers } = await post(collection, "searches", { searches: filters.map((filter) => ({ filter, scope, k: 1 })), snapshot }, signal);
  return typed.flatMap(({ name, value }, at) => {
    const [isThere, inOtherCase] = answers.slice(2 * at, 2 * at + 2).map(({ hits }) => hits.length > 0);
    if (inOtherCase) return `Some documents have “${value}” as their ${name} in another case, and this filter misses them. A value with a * ignores case.`;
    return isThere ? [] : `No document has “${value}” as its ${name}.`;
  });
}

function sortOf(query) {
  if (query.has("seed")) return { sample: query.get("seed") };
  return query.has("sort") ? { by: query.get("sort"), descending: query.has("descending") } : undefined;
}

async function readBox(query, collection, where, signal) {
  if (query.has("like")) {
    const { passages, vector = meanOf(passages), text = "" } = await fetchDocument(collection, query.get("like"), where.snapshot, signal);
    const ranking = vector ? { vector } : { text: text.slice(0, LIKE_CHARACTERS).split(READING_GAP)[0].toWellFormed() };
    // No passage is very close to the mean, so a least score holds for the first passage and for the middle one.
    const near = passages && [0, Math.floor(passages.length / 2)].map((at) => passages[at].vector);
    return { ranking, near, said: `Ranked by likeness to the ${vector ? "meaning" : "first words"} of ${query.get("like")}.` };
  }
  const typed = query.get("q");
  if (!typed) return { said: "With nothing in the box, every document that passes the filters is listed." };
  if (["meaning", "hybrid"].includes(query.get("read"))) {
    // Only a search by the sentence shows that an older snapshot's vectors are of the present model.
    if (query.has("snapshot") || query.has("drawn_at")) {
      await post(collection, "search", { sentence: typed, filter: { or: [] }, ...where, skip_hidden: true }, signal);
    }
    // The request keeps the vector, so that later pages and exports rank by the very same one.
    const { vectors } = await post(collection, "embed", { texts: [typed], as: "query" }, signal);
    const text = query.get("read") === "hybrid" ? typed : undefined;
    const said = `Read as a sentence, and ranked by ${text ? "its words and its meaning together" : "meaning"}. Quotes and operators have no effect.`;
    return { ranking: { text, vector: vectors[0] }, said };
  }
  if (query.get("read") === "dtsearch") {
    const explained = await post(collection, "explain", { match: typed, syntax: "dtsearch", ...where }, signal);
    return { explained, expression: explained.match, said: "Read as dtSearch, and run as" };
  }
  if (looksLikeExpression(typed)) return { expression: typed, said: "Read as a Boolean search:" };
  return { ranking: { text: typed }, said: `${AS_WORDS}, and the best come first.${lowercaseOperatorHint(typed)}` };
}

const meanOf = (passages) => passages?.[0].vector.map((_, at) => passages.reduce((sum, { vector }) => sum + vector[at], 0) / passages.length);

// Rewrites a search by words as a filter that passes the same documents, because families, sorts, samples and patches
// need a filter. Only the node knows exactly how a text is cut into words, so the rewrite is checked: the words, the
// filter and both together must have the same count at one snapshot.
export async function unranked(collection, { text, vector, filter, scope, snapshot }, signal) {
  if (!hasSetOfHits({ text, vector, filter })) {
    throw new Error("A search by meaning ranks every document. Give it a least score to get a set of hits to sort, sample, tag or add families to.");
  }
  if (text === undefined) return { filter, scope, snapshot };
  const words = [...new Set(text.match(WORD))].map((word) => `"${word}"`);
  const anyWord = allOf([words.length > 0 ? { match: words.join(" OR ") } : { or: [] }, ...(filter ? [filter] : [])]);
  const count = (request) => post(collection, "search", { ...request, scope, k: 1, count: true }, signal);
  const ranked = await count({ text, filter, snapshot });
  const others = await Promise.all([{ text }, {}].map((it) => count({ ...it, filter: anyWord, snapshot: ranked.snapshot })));
  if (others.some((other) => other.count !== ranked.count)) throw new Error("For this, write the words as a Boolean search, with OR between them.");
  return { filter: anyWord, scope, snapshot: ranked.snapshot };
}
