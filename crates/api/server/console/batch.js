// The page that runs a list of searches as one batch, so that all of them read the same snapshot.

import { post, toJson } from "./api.js";
import { byId, download, element, fillTable, number, oneAtATime, plural } from "./dom.js";
import { csv } from "./export.js";
import { scopeOf } from "./filters.js";
import { display } from "./layout.js";
import { valuesOf, watchForm } from "./outdated.js";
import { looksLikeExpression } from "./reading.js";
import { layout, loadForm } from "./search.js";

const HITS_IN_TABLE = 3;

const attempt = oneAtATime(byId("batch"), byId("batch-error"));
const noteAnswered = watchForm("answers-outdated", () => valuesOf("batch-list"));
// The batch that is on the page.
let shown = null;

export const openBatch = () => layout || attempt((signal) => loadForm("batch-list", signal));

function offerReadings() {
  byId("batch-read").parentElement.hidden = !layout.model;
  byId("batch-read").value = "";
}

// A line is read as the review page's box would be. A sentence ranks every document, so it has no matches to count.
function searchFor(typed, read) {
  if (read) return { sentence: typed, text: read === "hybrid" ? typed : undefined };
  return { count: true, ...(looksLikeExpression(typed) ? { filter: { match: typed } } : { text: typed }) };
}

async function run(signal) {
  byId("answers").hidden = true;
  const lines = byId("batch-lines").value.split("\n").map((text, at) => ({ typed: text.trim(), line: at + 1 })).filter(({ typed }) => typed);
  const [collection, read, scope] = [layout.name, byId("batch-read").value, scopeOf(byId("scope").value.trim(), layout)];
  const searches = lines.map(({ typed }) => ({ ...searchFor(typed, read), scope, k: byId("batch-hits").valueAsNumber }));
  const [asked, began] = [valuesOf("batch-list"), performance.now()];
  const { snapshot, answers } = await post(collection, "searches", { searches, timeout_ms: 600_000 }, signal).catch((error) => {
    error.message = error.message.replace(/searches\[(\d+)\]/, (_, at) => `line ${lines[at].line}`);
    throw error;
  });
  shown = { collection, read, scope, snapshot, answers: answers.map((answer, at) => ({ ...answer, ...lines[at] })) };
  show(`Exact, in ${number(Math.round(performance.now() - began))} ms`);
  noteAnswered(asked);
}

function show(basis) {
  const { collection, read, scope, snapshot, answers } = shown;
  const row = ({ typed, count, hits }) => {
    const query = new URLSearchParams({ collection, q: typed, snapshot, ...(read && { read }), ...(scope !== undefined && { scope }) });
    const first = display(hits.slice(0, HITS_IN_TABLE).map(({ id }) => id));
    return [element("a", { href: `#search?${query}` }, typed), read ? (hits[0]?.score.toPrecision(4) ?? "") : number(count), first];
  };
  byId("answers-count").textContent = plural(answers.length, "answer");
  byId("answers-basis").textContent = `${basis} · ${collection}${scope === undefined ? "" : `, scope ${scope},`} at snapshot ${snapshot}`;
  fillTable(byId("answers-table"), ["Search", read ? "Best score" : "Matches", "First hits"], answers.map(row));
  byId("batch-welcome").hidden = true;
  byId("answers").hidden = false;
}

const fileName = () => `${shown.collection}-${shown.snapshot}-batch`;

// A search without hits gets a row too.
function exportCsv() {
  const rows = shown.answers.flatMap(({ line, typed, count = "", hits }) => {
    const ranked = hits.map(({ id, score, score_bits }, at) => [at + 1, id, score, score_bits]);
    return (hits.length > 0 ? ranked : [["", "", "", ""]]).map((cells) => [line, typed, count, ...cells]);
  });
  download(`${fileName()}.csv`, "text/plain", csv([["line", "search", "matches", "rank", "id", "score", "score_bits"], ...rows]));
}

byId("batch-list").onsubmit = (event) => {
  event.preventDefault();
  attempt(run);
};
byId("answers-csv").onclick = exportCsv;
byId("answers-receipts").onclick = () =>
  download(`${fileName()}.receipts.jsonl`, "application/octet-stream", shown.answers.map(({ receipt }) => `${toJson(receipt)}\n`));
addEventListener("collectionchange", offerReadings);
