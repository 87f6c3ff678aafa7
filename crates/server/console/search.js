// The lawyer's page.

import { call, collectionPath, fromJson, pageAfter, toJson } from "./api.js";
import { showCost } from "./cost.js";
import { byId, download, number, plural, showError } from "./dom.js";
import { exportAll } from "./export.js";
import { showFilters, showScope } from "./filters.js";
import { hitCard } from "./hit.js";
import { blameFirstBox, looksLikeExpression, reading } from "./reading.js";

const PAGE = 25;
// Without a vector, a document is searched for by its first words.
const LIKE_CHARACTERS = 4000;

let collections = [];
let readFilters = () => [];
let readScope = () => undefined;
// The ranking that "More like this" has put in the place of the words.
let like = null;
// What is on the page. Its request names its snapshot, so later pages and exports read the same one.
let shown = null;
let running = new AbortController();

export function openSearch() {
  if (collections.length > 0) return;
  attempt(async (signal) => {
    ({ collections } = await call("v1/collections", undefined, signal));
    if (collections.length === 0) throw new Error("There is no collection yet. “tideline collection create” makes one.");
    byId("collection").replaceChildren(...collections.map(({ name }) => new Option(name)));
    chooseCollection();
  });
}

function chooseCollection() {
  const { attributes, cluster_by, model } = collections[byId("collection").selectedIndex];
  byId("meaning-label").hidden = !model;
  byId("meaning").checked &&= Boolean(model);
  readFilters = showFilters(byId("filters"), attributes);
  readScope = showScope(byId("scope-label"), cluster_by, attributes[cluster_by]);
  setLike(null);
}

// Runs one action in the place of any other. Hanging up on that one also stops it on the shards.
async function attempt(action) {
  running.abort();
  const { signal } = (running = new AbortController());
  showError(byId("search-error"), null);
  byId("search").ariaBusy = "true";
  await action(signal).catch((error) => signal.aborted || showError(byId("search-error"), error));
  if (signal.aborted) return;
  byId("search").ariaBusy = null;
  if (!byId("search-error").hidden) reveal();
}

// The form is long, and in a narrow window it stands above the answer.
function reveal() {
  const { top } = byId("outcome").getBoundingClientRect();
  if (top < 0 || top > innerHeight / 2) byId("outcome").scrollIntoView();
}

async function search(signal) {
  // A failed search must not leave the last one's hits looking like its own.
  byId("results").hidden = true;
  const [words, match, snapshot] = ["words", "match", "snapshot"].map((id) => byId(id).value.trim());
  const collection = byId("collection").value;
  const sentence = !like && byId("meaning").checked ? words : "";
  const typed = like || sentence ? "" : words;
  const isExpression = looksLikeExpression(typed);
  const conditions = [...(isExpression ? [{ match: typed }] : []), ...readFilters(), ...(match ? [{ match }] : [])];
  const request = {
    ...(like ?? (typed && !isExpression && { text: typed })),
    ...(sentence && { vector: await embed(collection, sentence, signal) }),
    filter: conditions.length > 1 ? { and: conditions } : conditions[0],
    scope: readScope(),
    snapshot: snapshot ? BigInt(snapshot) : undefined,
    k: PAGE,
    count: true,
    profile: true,
    watch: true,
    include: ["text", "attributes", "highlights"],
  };
  const path = conditions.length > 1 ? "filter.and[0].match: " : "filter.match: ";
  const answer = pageAfter(collection, request, undefined, signal);
  show(collection, request, await (isExpression ? answer.catch((error) => blameFirstBox(error, path)) : answer), "Exact");
  byId("asked").textContent = sentence ? `Read as a sentence, and ranked by meaning: ${sentence}` : reading(typed);
}

// The page keeps the vector, so that later pages and exports rank by the very same one.
async function embed(collection, sentence, signal) {
  const { vectors } = await call(`${collectionPath(collection)}/embed`, { texts: [sentence], as: "query" }, signal);
  return vectors[0];
}

async function rerun(file, signal) {
  byId("results").hidden = true;
  const saved = await file.text().then(fromJson).catch(() => null);
  const receipt = saved?.receipt ?? saved;
  if (!receipt?.signature) throw new Error(`${file.name} is not one receipt. For a file of several, use “tideline rerun”.`);
  if (receipt.kind) throw new Error(`${file.name} is the receipt of a report. Use “tideline rerun”.`);
  const answer = await call("v1/rerun", { receipt }, signal);
  const basis = `Rerun of the search made at ${receipt.asked_at}: the same documents, order and scores`;
  const request = fromJson(receipt.request);
  show(receipt.collection, request, answer, basis);
  // The form still shows another search.
  const { text, vector, filter } = request;
  const asked = [text && `the words “${text}”`, vector && "a vector", filter && `the filter ${toJson(filter)}`];
  byId("asked").textContent = `It asked for ${asked.filter(Boolean).join(", ") || "every document"}`;
  // A new search would read the expression by today's syntax, and might find other documents.
  if (!receipt.syntax && receipt.request.includes('"match":')) {
    for (const id of ["more", "export-csv", "export-jsonl"]) byId(id).hidden = true;
    byId("asked").append(", in the first syntax, which only a rerun still reads");
  }
}

function show(collection, request, answer, basis) {
  const { snapshot, count, receipt } = answer;
  shown = { collection, request: { ...request, snapshot }, count, receipt };
  byId("count").textContent = headline(request, answer);
  byId("asked").textContent = "";
  for (const id of ["export-csv", "export-jsonl"]) byId(id).hidden = false;
  byId("basis").textContent = `${basis} · ${collection}${request.scope === undefined ? "" : `, scope ${request.scope},`} at snapshot ${snapshot}`;
  showCost(byId("cost"), answer.profile);
  byId("hits").replaceChildren();
  addHits(answer.hits);
  byId("welcome").hidden = true;
  byId("results").hidden = false;
  reveal();
}

function headline({ vector }, { count, hits }) {
  if (count === undefined) return plural(hits.length, "hit");
  if (count === 0) return "No document matches";
  // A vector ranks every document, which is not to say that they are all alike.
  if (vector) return `${plural(count, "document")}, the most alike first`;
  return `${plural(count, "document")} ${count === 1 ? "matches" : "match"}`;
}

function addHits(hits) {
  for (const hit of hits) byId("hits").append(hitCard(hit, (id) => attempt((signal) => findSimilar(id, signal))));
  shown.last = hits.at(-1);
  byId("more").hidden = hits.length < shown.request.k || byId("hits").children.length === shown.count;
}

async function findSimilar(id, signal) {
  const { collection, request } = shown;
  const path = `${collectionPath(collection)}/documents/${encodeURIComponent(id)}?snapshot=${request.snapshot}`;
  const { vector, text = "" } = await call(path, undefined, signal);
  if (byId("collection").value !== collection) {
    byId("collection").value = collection;
    chooseCollection();
  }
  setLike(vector ? { vector } : { text: text.slice(0, LIKE_CHARACTERS).toWellFormed() }, id);
  await search(signal);
}

function setLike(ranking, id) {
  like = ranking;
  byId("words").disabled = Boolean(like);
  byId("like").hidden = !like;
  byId("like").firstChild.textContent = `Ranked by likeness to ${id}`;
}

for (const format of ["csv", "jsonl"]) {
  const button = byId(`export-${format}`);
  const label = button.textContent;
  const onProgress = (share) => (button.textContent = `${number(Math.round(100 * share))}%`);
  button.onclick = () =>
    attempt((signal) => exportAll(shown, format, onProgress, signal).finally(() => (button.textContent = label)));
}
byId("save-receipt").onclick = () =>
  download(`${shown.collection}-${shown.request.snapshot}.receipt.json`, "application/json", [toJson(shown.receipt, 2)]);
byId("more").onclick = () =>
  attempt(async (signal) => addHits((await pageAfter(shown.collection, shown.request, shown.last, signal)).hits));
byId("rerun").onchange = ({ target }) => {
  const [file] = target.files;
  attempt((signal) => rerun(file, signal).finally(() => (target.value = "")));
};
byId("query").onsubmit = (event) => {
  event.preventDefault();
  attempt(search);
};
byId("match").onkeydown = (event) => {
  if (event.key !== "Enter" || event.shiftKey) return;
  event.preventDefault();
  byId("query").requestSubmit();
};
byId("collection").onchange = chooseCollection;
byId("like").lastChild.onclick = () => setLike(null);
