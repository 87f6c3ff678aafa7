// The page that searches several collections as one. A hit is read and tagged on its own collection's review page.

import { call, fromJson, toJson } from "./api.js";
import { byId, download, element, fillTable, number, oneAtATime, plural } from "./dom.js";
import { pickOf } from "./filters.js";
import { display } from "./layout.js";
import { restoreForm, valuesOf, watchForm } from "./outdated.js";
import { looksLikeExpression } from "./reading.js";
import { excerptOf } from "./text.js";

const PAGE_HITS = 50;

const attempt = oneAtATime(byId("several"), byId("several-error"));
const noteAnswered = watchForm("found-outdated", () => valuesOf("several-query"));
// The answer that is on the page, with the hits of its later pages. A rerun has no `request`.
let shown = null;

export const openSeveral = () => !shown && restoreForm("several-query") && byId("several-words").value.trim() && attempt(run);

async function run(signal) {
  byId("found").hidden = true;
  const [typed, asked] = [byId("several-words").value.trim(), valuesOf("several-query")];
  const collections = byId("several-names").value.split(/[\s,]+/).filter(Boolean);
  const query = looksLikeExpression(typed) ? { filter: { match: typed } } : { text: typed };
  const request = { collections, open_only: true, ...query, k: PAGE_HITS, count: true, include: ["excerpt"] };
  const answer = await call("v1/search", request, signal);
  // Later pages name the collections, so that one which is closed meanwhile makes them fail.
  const later = { ...request, collections: answer.collections, open_only: false, snapshot: answer.snapshot, count: false };
  show({ ...answer, typed, request: later, receipts: [answer.receipt], basis: "Exact" });
  noteAnswered(asked);
}

async function showMore(signal) {
  const { collection, id, score_bits } = shown.hits.at(-1);
  const { hits, receipt } = await call("v1/search", { ...shown.request, after: { collection, id, score_bits } }, signal);
  show({ ...shown, hits: [...shown.hits, ...hits], receipts: [...shown.receipts, receipt] });
}

export function showRerunOfSeveral(receipts, answer) {
  const others = receipts.length > 1 ? `. All ${number(receipts.length)} receipts hold, and this is the first` : "";
  const { text, vector, filter } = fromJson(answer.receipt.request);
  const asked = [text && `the words “${text}”`, vector && "a vector", filter && `the filter ${toJson(filter)}`].filter(Boolean).join(", ");
  show({ ...answer, receipts, basis: `Rerun of the search for ${asked || "every document"} made at ${answer.receipt.asked_at}: the same documents, order and scores${others}` });
  // The form can't hold every request, so it is emptied.
  byId("several-query").reset();
  noteAnswered(valuesOf("several-query"));
}

function show(answer) {
  shown = answer;
  const { hits, count, collections, left_out = [], snapshot, typed, request, basis } = answer;
  const row = (hit) => {
    const query = new URLSearchParams({ collection: hit.collection, ...(typed && { q: typed }), snapshot, pick: pickOf("_id", hit.id) });
    const link = element("a", { href: `#search?${query}` }, hit.collection);
    return [link, display(hit.id), hit.score.toPrecision(4), element("span", {}, ...(hit.excerpt ? excerptOf(hit) : []))];
  };
  byId("found-count").textContent = count === undefined ? plural(hits.length, "hit") : `${plural(count, "document")} found`;
  byId("found-basis").textContent = `${basis} · ${plural(collections.length, "collection")} at snapshot ${snapshot}`;
  byId("found-left-out").textContent = `Not searched, because they are closed: ${left_out.join(", ")}`;
  byId("found-left-out").hidden = left_out.length === 0;
  fillTable(byId("found-table"), ["Collection", "Document", "Score", "Excerpt"], hits.map(row));
  byId("found-more").hidden = !request || hits.length >= count;
  byId("several-welcome").hidden = true;
  byId("found").hidden = false;
}

byId("several-query").onsubmit = (event) => {
  event.preventDefault();
  attempt(run);
};
byId("found-more").onclick = () => attempt(showMore);
byId("found-receipts").onclick = () =>
  download(`several-${shown.snapshot}.receipts.jsonl`, "application/octet-stream", shown.receipts.map((it) => `${toJson(it)}\n`));
