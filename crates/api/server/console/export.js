// A whole result from one snapshot. Nothing is saved unless every match has arrived.

import { pageAfter, toJson } from "./api.js";
import { download, number } from "./dom.js";

const PAGE = 1000;
// The file is built in the tab's memory.
const MAX_HITS = 200_000;

export async function exportAll({ collection, request, total }, format, onProgress, signal) {
  if (total > MAX_HITS) {
    throw new Error(`a browser exports at most ${number(MAX_HITS)} documents; use “tideline export” for more`);
  }
  const k = Math.min(PAGE, request.fusion?.rrf?.window ?? PAGE);
  const paged = { ...request, k, count: true, profile: false, watch: false, include: ["text", "attributes"] };
  const hits = [];
  const receipts = [];
  // A sample ends before its matches do. A receipt's search may have had no count.
  let wanted = total ?? Infinity;
  do {
    const page = await pageAfter(collection, { ...paged, k: Math.min(k, wanted - hits.length || 1) }, hits.at(-1), signal);
    if (total === undefined) wanted = page.count;
    hits.push(...page.hits);
    receipts.push(page.receipt);
    onProgress(hits.length / Math.max(wanted, 1));
    if (page.hits.length < k) break;
  } while (hits.length < wanted);
  if (hits.length !== wanted) throw new Error(`${hits.length} of ${wanted} documents arrived`);

  const name = `${collection}-${request.snapshot}`;
  download(`${name}.${format}`, "text/plain", format === "csv" ? csv(rowsOf(hits)) : jsonLines(hits));
  download(`${name}.receipts.jsonl`, "text/plain", jsonLines(receipts));
}

export const saveReceipt = (name, receipt) => download(`${name}.receipt.json`, "application/json", [toJson(receipt, 2)]);

const jsonLines = (items) => items.map((item) => `${toJson(item)}\n`);

function rowsOf(hits) {
  const names = [...new Set(hits.flatMap((hit) => Object.keys(hit.attributes)))].sort();
  const attribute = (hit, name) => (Object.hasOwn(hit.attributes, name) ? hit.attributes[name] : "");
  const row = (hit, at) => [at + 1, hit.id, hit.score, hit.score_bits, ...names.map((name) => attribute(hit, name)), hit.text];
  return [["rank", "id", "score", "score_bits", ...names, "text"], ...hits.map(row)];
}

export function csv(rows) {
  // Without the byte order mark, spreadsheets don't read UTF-8.
  return ["\ufeff", ...rows.map((cells) => `${cells.map(cell).join(",")}\r\n`)];
}

// A spreadsheet runs a cell that begins like a formula, quoted or not. An apostrophe makes it text.
// The rule is that of `tideline export`.
function cell(value) {
  if (Array.isArray(value)) return cell(value.map((word) => word.replace(/[\\;]/g, "\\$&")).join(";"));
  if (typeof value !== "string") return String(value);
  const inert = /^[\s\p{Cc}]*[=+\-@＝＋－＠']/u.test(value) ? `'${value}` : value;
  return `"${inert.replaceAll('"', '""')}"`;
}
