// The export dialog, and the files that it saves. An export reads one snapshot, and saves nothing unless every match
// has arrived.

import { pageAfter, post, toJson } from "./api.js";
import { button, byId, download, element, number, plural } from "./dom.js";
import { caption, valueOf } from "./layout.js";

const PAGE = 1000;
// The file is built in the tab's memory.
const MAX_HITS = 200_000;
const FORMATS = { dat: loadFile, csv: (hits, content) => csv(rowsOf(hits, content)), jsonl: hitLines };

// `run` runs the export as the page's current action. `onWithhold` adds a field to the query.
export function askToExport(result, { run, onWithhold }) {
  const dialog = byId("export-dialog");
  dialog.querySelector("h2").textContent = result.total === undefined ? "Export" : `Export ${plural(result.total, "document")}`;
  offerFields(result.layout);
  for (const format of Object.keys(FORMATS)) {
    byId(`export-${format}`).disabled = Boolean(result.isFirstSyntax);
    byId(`export-${format}`).onclick = () => {
      dialog.close();
      const names = [...byId("export-fields").querySelectorAll(":checked")].map(({ value }) => value);
      run((signal) => exportAll(result, format, { names, hasText: byId("export-text").checked }, signal));
    };
  }
  byId("save-receipt").onclick = () => {
    dialog.close();
    saveReceipt(`${result.collection}-${result.request.snapshot}`, result.receipt);
  };
  dialog.querySelector(".cancel").onclick = () => dialog.close();
  dialog.showModal();
  warnOfPrivilege(result, onWithhold);
}

// The reviewers' own coding is work product, so it is exported only if the user ticks it.
function offerFields(layout) {
  const choice = (name) => {
    const checked = !layout.tags.includes(name) && !layout.flags.includes(name);
    return element("label", { className: "inline" }, element("input", { type: "checkbox", value: name, checked }), caption(name));
  };
  byId("export-fields").replaceChildren(...Object.keys(layout.kinds).map(choice));
  const tickAll = (checked) => byId("export-fields").querySelectorAll("input").forEach((box) => (box.checked = checked));
  byId("export-all").onclick = () => tickAll(true);
  byId("export-none").onclick = () => tickAll(false);
}

// Nothing can be exported until the check has ended. It reads the newest snapshot as well as the result's, because a
// reviewer may have marked a document since the search.
async function warnOfPrivilege({ collection, layout, request, isRerun }, onWithhold) {
  const { text, vector, filter, scope, snapshot } = request;
  const box = element("div");
  byId("export-warnings").replaceChildren(box);
  byId("export-formats").inert = true;
  for (const name of layout.privilegeFlags) {
    const marked = { and: [...(filter ? [filter] : []), { eq: { [name]: true } }] };
    const countAt = (at) => post(collection, "search", { text, vector, filter: marked, scope, snapshot: at, k: 1, count: true });
    try {
      const count = Math.max(...(await Promise.all([snapshot, undefined].map(countAt))).map((answer) => answer.count));
      if (count > 0) box.append(warning(`This search finds ${plural(count, "document")} marked ${name}.`, isRerun ? [] : remedies(name, layout, onWithhold)));
    } catch (error) {
      box.append(warning(`Documents marked ${name} could not be looked for: ${error.message}`, []));
    }
  }
  if (box.isConnected) byId("export-formats").inert = false;
}

const warning = (text, buttons) => element("div", { className: "warning", role: "alert" }, text, element("div", { className: "row" }, ...buttons));

function remedies(name, { family }, onWithhold) {
  const remedy = (label, field) =>
    button(label, () => {
      byId("export-dialog").close();
      onWithhold(field, name);
    });
  return [remedy("Withhold them", "withhold"), ...(family ? [remedy("Withhold their whole families", "withhold_families")] : [])];
}

async function exportAll(result, format, content, signal) {
  const label = byId("export").textContent;
  const showProgress = (share) => (byId("export").textContent = `${Math.round(100 * share)}%`);
  const { hits, receipts } = await fetchAll(result, content, showProgress, signal).finally(() => (byId("export").textContent = label));
  const name = `${result.collection}-${result.request.snapshot}`;
  download(`${name}.${format}`, "application/octet-stream", FORMATS[format](hits, content));
  download(`${name}.receipts.jsonl`, "application/octet-stream", jsonLines(receipts));
}

async function fetchAll({ collection, request, total }, { hasText }, onProgress, signal) {
  if (total > MAX_HITS) {
    throw new Error(`a browser exports at most ${number(MAX_HITS)} documents; use “tideline export” for more`);
  }
  const k = Math.min(PAGE, request.fusion?.rrf?.window ?? PAGE);
  const paged = { ...request, k, count: true, profile: false, watch: false, include: hasText ? ["text", "attributes"] : ["attributes"] };
  const hits = [];
  const receipts = [];
  // For a sample, `total` is less than the count. For a receipt whose search had no count, it is undefined.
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
  return { hits, receipts };
}

export const saveReceipt = (name, receipt) => download(`${name}.receipt.json`, "application/json", [toJson(receipt, 2)]);

const jsonLines = (items) => items.map((item) => `${toJson(item)}\n`);

function hitLines(hits, { names }) {
  const chosen = (hit) => Object.fromEntries(Object.entries(hit.attributes).filter(([name]) => names.includes(name)));
  return jsonLines(hits.map((hit) => ({ ...hit, attributes: chosen(hit) })));
}

// A heading, and then the id, the attributes and the text of each hit.
function documentRows(hits, { names, hasText }) {
  const heading = (name) => (/^(rank|id|score|score_bits|text|text_path|attributes\..*)$/.test(name) ? `attributes.${name}` : name);
  const row = (hit) => [hit.id, ...names.map((name) => valueOf(hit, name) ?? ""), ...(hasText ? [hit.text] : [])];
  return [["id", ...names.map(heading), ...(hasText ? ["text"] : [])], ...hits.map(row)];
}

function rowsOf(hits, content) {
  const [[id, ...heading], ...rows] = documentRows(hits, content);
  const ranked = ([id, ...cells], at) => [at + 1, id, hits[at].score, hits[at].score_bits, ...cells];
  return [["rank", id, "score", "score_bits", ...heading], ...rows.map(ranked)];
}

// A Concordance load file, as `tideline export` writes one. A browser can't save a folder, so the text is a column.
function loadFile(hits, content) {
  const field = (value) => {
    const text = Array.isArray(value) ? joined(value) : String(value);
    // The format has no escapes, so a separator within a value becomes a blank.
    return `þ${text.replace(/\r\n?|\n/g, "®").replaceAll("\x14", " ")}þ`;
  };
  return ["\ufeff", ...documentRows(hits, content).map((cells) => `${cells.map(field).join("\x14")}\r\n`)];
}

const joined = (words) => words.map((word) => word.replace(/[\\;]/g, "\\$&")).join(";");

export function csv(rows) {
  // Without the byte order mark, spreadsheets don't read UTF-8.
  return ["\ufeff", ...rows.map((cells) => `${cells.map(cell).join(",")}\r\n`)];
}

// A spreadsheet runs a cell that begins like a formula, quoted or not. An apostrophe makes it text.
// `tideline export` has the same rule.
function cell(value) {
  if (Array.isArray(value)) return cell(joined(value));
  if (typeof value !== "string") return String(value);
  const inert = /^[\s\p{Cc}]*[=+\-@＝＋－＠']/u.test(value) ? `'${value}` : value;
  return `"${inert.replaceAll('"', '""')}"`;
}
