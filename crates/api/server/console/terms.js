// The page of the term report, which counts the hits of each term in a list.

import { fromJson, post } from "./api.js";
import { byId, download, element, fillTable, hint, number, oneAtATime, plural } from "./dom.js";
import { csv, saveReceipt } from "./export.js";
import { scopeOf } from "./filters.js";
import { valuesOf, watchForm } from "./outdated.js";
import { newSince } from "./query.js";
import { layout, loadForm } from "./search.js";

const FIGURES = { hits: "Hits", hits_with_families: "With families", unique_hits: "Unique hits" };
// Word ends a line within a paragraph with a vertical tab. The node takes a list's numbers and bullets off.
const LINE_END = /[\n\v\f\u0085\u2028\u2029]/;
// An empty line, an empty row of a spreadsheet, or a comment.
const NO_TERM = /^[\s,;]*(#([\s,;].*)?)?$/;

const attempt = oneAtATime(byId("terms"), byId("terms-error"));
const noteAnswered = watchForm("report-outdated", () => valuesOf("term-list"));
// The report that is on the page.
let shown = null;

export const openTerms = () => layout || attempt((signal) => loadForm("term-list", signal));

function offerAttributes() {
  const options = (none, ...kinds) => [new Option(none, ""), ...layout.ofKind(...kinds).map((name) => new Option(name))];
  byId("term-families").replaceChildren(...options("nothing", "keyword"));
  byId("term-families").value = layout.family ?? "";
  byId("term-split").replaceChildren(...options("nothing", "keyword", "keywords", "integer", "boolean", "date"));
}

async function run(signal) {
  byId("report").hidden = true;
  const lines = byId("term-lines").value.split(LINE_END).map((text, at) => ({ text, line: at + 1 }));
  const terms = lines.filter(({ text }) => !NO_TERM.test(text));
  const [collection, asked] = [layout.name, valuesOf("term-list")];
  const by = byId("term-split").value;
  const request = {
    terms: terms.map(({ text }) => text),
    pasted: true,
    syntax: byId("term-syntax").value,
    families: byId("term-families").value || undefined,
    split: by ? { by, per: layout.kinds[by] === "date" ? "year" : undefined } : undefined,
    scope: scopeOf(byId("scope").value.trim(), layout),
    filter: newSince(byId("term-new-since").value.trim(), layout),
    timeout_ms: 600_000,
  };
  const began = performance.now();
  const answer = await post(collection, "terms", request, signal).catch((error) => {
    error.message = error.message.replace(/terms\[(\d+)\]/g, (_, at) => `line ${terms[at].line}`);
    throw error;
  });
  show(collection, request, answer, `Exact, in ${number(Math.round(performance.now() - began))} ms`);
  noteAnswered(asked);
}

export function rerunReport(receipt, answer) {
  noteAnswered(null);
  const basis = `Rerun of the report made at ${receipt.asked_at}: the same figures`;
  return attempt(async () => show(receipt.collection, fromJson(receipt.request), answer, basis));
}

function show(collection, request, answer, basis) {
  const named = (group) => ({ ...group, name: group.value === null ? `No ${request.split.by}` : String(group.value) });
  const groups = [{ ...answer, name: "All documents" }, ...(answer.split ?? []).map(named)];
  const figures = Object.keys(FIGURES).filter((figure) => request.families || figure !== "hits_with_families");
  shown = { collection, request, answer, groups, figures };
  const scope = request.scope === undefined ? "" : `, scope ${request.scope},`;
  byId("report-basis").textContent = `${basis} · ${collection}${scope} at snapshot ${answer.snapshot}`;
  byId("report-group").replaceChildren(...groups.map(({ name }) => new Option(name)));
  byId("report-group").hidden = groups.length === 1;
  showGroup();
  byId("terms-welcome").hidden = true;
  byId("report").hidden = false;
}

function showGroup() {
  const { answer, groups, figures } = shown;
  const group = groups[byId("report-group").selectedIndex];
  byId("report-count").textContent = `The terms hit ${number(group.total.hits)} of ${plural(group.documents, "document")}`;
  const cells = (counts) => figures.map((figure) => number(counts[figure]));
  const rows = answer.terms.map((term, at) => [termCell(term, group === groups[0]), ...cells(group.terms[at])]);
  const anyTerm = answer.terms.map(({ match }) => `(${match})`).join(" OR ");
  const total = linkToHits("All terms together", anyTerm, group === groups[0]);
  fillTable(byId("report-table"), ["Term", ...figures.map((figure) => FIGURES[figure])], [...rows, [total, ...cells(group.total)]]);
}

// There is a link only where its search finds exactly the documents that were counted.
function linkToHits(label, match, isWhole) {
  const { collection, request: { scope, filter, within }, answer: { snapshot } } = shown;
  const query = new URLSearchParams({ collection, match, snapshot, ...(scope !== undefined && { scope }) });
  return isWhole && !filter && !within ? element("a", { href: `#search?${query}` }, label) : label;
}

function termCell({ term, match, approximate = [] }, isWhole) {
  const name = linkToHits(term, match, isWhole);
  const caveat = approximate.length > 0 ? `; dtSearch itself may expand ${approximate.join(", ")} differently` : "";
  return element("div", {}, name, match === term && !caveat ? "" : hint("Run as ", element("code", {}, match), caveat));
}

const fileName = () => `${shown.collection}-${shown.answer.snapshot}-terms`;

function exportCsv() {
  const { answer, groups, figures } = shown;
  const rows = groups.flatMap(({ name, documents, terms, total }) => [
    ...answer.terms.map(({ term, match }, at) => [name, documents, term, match, ...figures.map((figure) => terms[at][figure])]),
    [name, documents, "All terms together", "", ...figures.map((figure) => total[figure])],
  ]);
  download(`${fileName()}.csv`, "text/plain", csv([["group", "documents", "term", "match", ...figures], ...rows]));
}

byId("term-list").onsubmit = (event) => {
  event.preventDefault();
  attempt(run);
};
byId("report-group").onchange = showGroup;
byId("report-csv").onclick = exportCsv;
byId("report-receipt").onclick = () => saveReceipt(fileName(), shown.answer.receipt);
addEventListener("collectionchange", offerAttributes);
