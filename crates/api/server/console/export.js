// The export dialog, and the files that it saves. An export reads one snapshot, and saves nothing unless every match
// has arrived.

import { toJson } from "./api.js";
import { byId, download, element, number, plural } from "./dom.js";
import { caption, valueOf } from "./layout.js";
import { beginExport, labelled, objectionsTo, refusalOf, remedy, waiversOf, warning, warningsOf } from "./objections.js";
import { isMetadata } from "./privilege.js";
import { fetchAll } from "./reread.js";
import { changesEnded, requireAllSaved } from "./saving.js";

const PAGE = 1000;
const PAGE_OF_IDS = 5000;
const RECEIPTS_TELL = "The receipts tell of documents that are kept back: they hold the search's words or vector, and statistics of all documents. They are not saved unless you choose:";
const FORMATS = { dat: loadFile, csv: spreadsheet, jsonl: hitLines };

// `run` runs the export as the page's current action. `onWithhold` adds a field to the query.
export function askToExport(result, { run, onWithhold, keepsChoices }) {
  const dialog = byId("export-dialog");
  dialog.querySelector("h2").textContent = result.count === 0 ? "There is nothing to export" : result.total === undefined ? "Export" : `Export ${plural(result.total, "document")}`;
  if (!keepsChoices) {
    beginExport();
    offerFields(result.layout);
    byId("export-changes").checked = false;
  }
  const warned = warnOfPrivilege(result, onWithhold);
  for (const format of Object.keys(FORMATS)) {
    byId(`export-${format}`).disabled = Boolean(result.isFirstSyntax) || result.count === 0;
    byId(`export-${format}`).onclick = () => {
      dialog.close();
      const names = [...byId("export-fields").querySelectorAll(":checked")].map(({ value }) => value);
      const content = { names, hasText: byId("export-text").checked, mayChange: byId("export-changes").checked };
      run(async (signal) => exportAll(result, format, content, await warned, signal));
    };
  }
  byId("save-receipt").onclick = () => {
    dialog.close();
    const save = () => saveReceipt(`${result.collection}-${result.request.snapshot}`, result.receipt);
    if (!result.like) return save();
    return run(async () => {
      const all = await warned;
      refuseExample(result, all.hits, true, all);
      save();
    });
  };
  dialog.querySelector(".cancel").onclick = () => dialog.close();
  dialog.showModal();
}

// The reviewers' own coding is work product, so an attribute that may hold it is exported only if the user ticks it.
function offerFields(layout) {
  const choice = (name) => {
    const checked = isMetadata(name, layout.scope);
    return element("label", { className: "inline" }, element("input", { type: "checkbox", value: name, checked }), caption(name));
  };
  byId("export-fields").replaceChildren(...Object.keys(layout.kinds).map(choice));
  const tickAll = (checked) => byId("export-fields").querySelectorAll("input").forEach((box) => (box.checked = checked));
  byId("export-all").onclick = () => tickAll(true);
  byId("export-none").onclick = () => tickAll(false);
}

// Nothing can be exported until the check has ended. It returns the warnings, and the box that lets telling receipts be saved.
async function warnOfPrivilege(result, onWithhold) {
  const box = element("div");
  byId("export-warnings").replaceChildren(box);
  if (result.window) box.append(warning(`Rank fusion saw only its window, the best ${number(result.window)} by words and by meaning. Other matches are not exported.`, []));
  byId("export-formats").inert = true;
  const consent = element("input", { type: "checkbox" });
  const warned = { hits: [], warnings: [], mayTell: consent };
  const withhold = (label, how, key, note) => {
    const onclick = () => {
      note?.();
      onWithhold(how, key);
    };
    return result.isRerun ? [] : [remedy(label, onclick)];
  };
  try {
    await changesEnded();
    ({ hits: warned.hits } = await fetchAll(result, { attributes: [] }, PAGE_OF_IDS));
    const objections = await objectionsTo(result, warned.hits);
    warned.warnings = warningsOf(objections, warned.hits, withhold, result.layout);
    box.append(...warned.warnings.map((it) => it.element));
    if (objections.some(isOfReceipts) && !result.like) box.append(warning(RECEIPTS_TELL, [labelled(consent, "Save such receipts, for your own side")]));
  } catch (error) {
    box.append(warning(`Documents marked as privileged could not be looked for: ${error.message}`, []));
  }
  if (result.like && box.isConnected) box.append(warningOfExample(result, warned.hits, consent));
  if (box.isConnected) byId("export-formats").inert = false;
  return warned;
}

const isOfReceipts = ({ cause }) => cause === "telling_receipts";

// A search for documents like an example has that one's words or vector, and so do its receipts.
const exportsExample = ({ like }, hits, hasText) => hasText && hits.some(({ id }) => id === like);

function refuseExample(result, hits, hasText, warned) {
  if (!result.like || exportsExample(result, hits, hasText) || warned.mayTell.checked) return;
  throw new Error(`Nothing was exported, because the receipts would hold a part of ${result.like}. Export again to choose what to do.`);
}

function warningOfExample(result, hits, consent) {
  const text = `The receipts hold the first words or the vector of ${result.like}, whose text is not exported. An export stops unless you choose:`;
  const box = warning(text, [labelled(consent, "Save such receipts")]);
  byId("export-text").onchange = () => (box.hidden = exportsExample(result, hits, byId("export-text").checked));
  byId("export-text").onchange();
  return box;
}

async function exportAll(result, format, content, warned, signal) {
  const label = byId("export").textContent;
  const showProgress = (share) => (byId("export").textContent = `${Math.round(100 * share)}%`);
  const { names, hasText } = content;
  const fetching = fetchAll(result, { include: hasText ? ["text"] : [], attributes: names }, PAGE, showProgress, signal);
  const { hits, receipts } = await fetching.finally(() => (byId("export").textContent = label));
  const sortedBy = result.request.sort?.by;
  if (receipts.length > 1 && sortedBy !== undefined && !names.includes(sortedBy)) {
    throw new Error(`the receipts would hold values of ${sortedBy}; tick that field, or sort by another`);
  }
  refuseExample(result, hits, hasText, warned);
  await requireAllSaved();
  // The node is asked again, because the dialog may have stood open for long, and an export takes time too.
  const objections = await objectionsTo(result, hits, (request) => waiversOf(warned.warnings, request), signal);
  const left = objections.find((it) => !isOfReceipts(it));
  if (left) throw refusalOf(left, warned.warnings, result);
  const name = `${result.collection}-${result.request.snapshot}`;
  download(`${name}.${format}`, "application/octet-stream", FORMATS[format](hits, { ...content, sortedBy }));
  if (warned.mayTell.checked || result.like || !objections.some(isOfReceipts)) download(`${name}.receipts.jsonl`, "application/octet-stream", jsonLines(receipts));
}

export const saveReceipt = (name, receipt) => download(`${name}.receipt.json`, "application/json", [toJson(receipt, 2)]);

const jsonLines = (items) => items.map((item) => `${toJson(item)}\n`);

// A hit's `sort` is the value of an attribute, so it is left out if that is.
function hitLines(hits, { names, sortedBy }) {
  const hidesSort = sortedBy !== undefined && !names.includes(sortedBy);
  const chosen = (hit) => Object.fromEntries(Object.entries(hit.attributes).filter(([name]) => names.includes(name)));
  return jsonLines(hits.map((hit) => ({ ...hit, sort: hidesSort ? undefined : hit.sort, attributes: chosen(hit) })));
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

// The first name gets no quotes. That tells `tideline import` that cells have guards after their breaks too.
function spreadsheet(hits, content) {
  const [mark, heading, ...rows] = csv(rowsOf(hits, content));
  return [mark, heading.replace('"rank"', "rank"), ...rows];
}

// A Concordance load file, as `tideline export` writes one. A browser can't save a folder, so the text is a column.
function loadFile(hits, content) {
  const rows = documentRows(hits, content);
  const field = (value, column, [id]) => {
    const text = Array.isArray(value) ? joined(value) : String(value);
    // A text may end its lines in any way, but another value would be changed.
    const changed = content.hasText && column === rows[0].length - 1 ? /[®\x14]/ : /[®\x14\r]/;
    if (!content.mayChange && changed.test(text)) {
      throw new Error(`Nothing was exported, because the ${rows[0][column]} of ${id} has ®, a carriage return or the byte 0x14, which a load file can't hold. Choose another format, or let the load file change them.`);
    }
    // The format has no escapes, so a separator within a value becomes a blank.
    return `þ${text.replace(/\r\n?|\n/g, "®").replaceAll("\x14", " ")}þ`;
  };
  return ["\ufeff", ...rows.map((cells) => `${cells.map(field).join("\x14")}\r\n`)];
}

// Review tools know no escapes, so only a keyword that would be misread gets quotes. The command does the same.
const joined = (words) => words.map((word) => (/^\p{White_Space}*"|;/u.test(word) ? `"${word.replaceAll('"', '""')}"` : word)).join(";");

export function csv(rows) {
  // Without the byte order mark, spreadsheets don't read UTF-8.
  return ["\ufeff", ...rows.map((cells) => `${cells.map(cell).join(",")}\r\n`)];
}

const SKIPPED = "\\s\\p{Cc}\\u00ad\\u200b-\\u200f\\u202a-\\u202e\\u2060-\\u206f";
const SIGNS = "=+\\-@＝＋－＠";
const FIRST_FORMULA = new RegExp(`^[${SKIPPED}]*[${SIGNS}']`, "u");
const LATER_FORMULA = new RegExp(`^'*[${SKIPPED}"]*[${SIGNS}]`, "u");

// A spreadsheet runs a cell that begins like a formula, quoted or not. An apostrophe makes it text. One that expects another
// separator also begins a cell after each semicolon, tab and line break. `tideline export` has the same rule.
function cell(value) {
  if (Array.isArray(value)) return cell(joined(value));
  if (typeof value !== "string") return String(value);
  const inner = value.replace(/(?<=[;\t\r\n])[^;\t\r\n]+/g, (piece) => (LATER_FORMULA.test(piece) ? `'${piece}` : piece));
  const inert = FIRST_FORMULA.test(inner) ? `'${inner}` : inner;
  return `"${inert.replaceAll('"', '""')}"`;
}
