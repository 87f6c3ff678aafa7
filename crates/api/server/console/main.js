// Shows the page that the address names, and handles what is in the header.

import { openAccount } from "./account.js";
import { call, fromJson } from "./api.js";
import { openBatch } from "./batch.js";
import { watchCluster } from "./cluster.js";
import { byId } from "./dom.js";
import { attempt, clearResult, openSearch, showRerun } from "./search.js";
import { openSeveral, showRerunOfSeveral } from "./several.js";
import { openTerms, rerunReport } from "./terms.js";

let leaving = new AbortController();

function reveal(page) {
  for (const link of document.querySelectorAll("nav a")) {
    const name = link.hash.slice(1).split("?")[0];
    link.ariaCurrent = name === page ? "page" : null;
    byId(name).hidden = name !== page;
  }
  byId("first-steps").hidden = true;
  byId("where").hidden = ["cluster", "several"].includes(page);
  leaving.abort();
  leaving = new AbortController();
}

function followAddress() {
  const [, page = "search", fields = ""] = /^#(cluster|terms|batch|several|search)(?:\?(.*))?$/s.exec(location.hash) ?? [];
  // A dialog would act on a result that is no longer behind it.
  for (const dialog of document.querySelectorAll("dialog[open]:not(#key-dialog)")) dialog.close();
  reveal(page);
  if (page === "cluster") watchCluster(leaving.signal);
  else if (page === "terms") openTerms();
  else if (page === "batch") openBatch();
  else if (page === "several") openSeveral();
  else if (page === "search") openSearch(new URLSearchParams(fields));
}

function turnTo(page) {
  if (!byId(page).hidden) return;
  history.pushState(null, "", `#${page}`);
  reveal(page);
}

// Each key in JSON has one colon outside the strings.
function keysWritten(json) {
  let [keys, isInString] = [0, false];
  for (let place = 0; place < json.length; place++) {
    if (json[place] === "\\") place++;
    else if (json[place] === '"') isInString = !isInString;
    else if (json[place] === ":" && !isInString) keys++;
  }
  return keys;
}

function keysKept(value) {
  if (value === null || typeof value !== "object") return 0;
  const parts = Object.values(value);
  return parts.reduce((keys, part) => keys + keysKept(part), Array.isArray(value) ? 0 : parts.length);
}

// The text is one receipt, a whole answer with its receipt, or one receipt on each line.
function savedIn(text) {
  for (const parts of [[text], text.trim().split("\n")]) {
    try {
      return parts.map(fromJson);
    } catch {
      continue;
    }
  }
  return [];
}

// Whether `answer` has all that `saved` says. A later version's answer may have more fields.
function confirms(answer, saved) {
  if (saved === null || typeof saved !== "object") return (answer ?? null) === saved;
  if (typeof (answer ?? {}) !== "object" || Array.isArray(answer) !== Array.isArray(saved)) return false;
  if (Array.isArray(saved) && answer?.length !== saved.length) return false;
  return Object.entries(saved).every(([name, part]) => confirms(answer?.[name], part));
}

// A receipt signs only a digest, so what was saved beside it is compared with the rerun. The hits' content is not,
// since it depends on the key that asks.
async function rerunSaved(saved, signal) {
  const answer = await call("v1/rerun", { receipt: saved.receipt ?? saved }, signal);
  if (!saved.receipt) return answer;
  const { receipt, profile, timeout_ms, ...said } = saved;
  if (said.hits) said.hits = said.hits.map(({ collection = null, id, score, score_bits, sort }) => ({ collection, id, score, score_bits, ...(sort === undefined ? {} : { sort }) }));
  const lacksFacet = (said.hits || said.facets) && Object.keys(answer.facets ?? {}).some((name) => !said.facets?.[name]);
  if (lacksFacet || !confirms(answer, said)) throw new Error("The hits or figures in this file are not those of their receipt.");
  return answer;
}

async function rerun(file, signal) {
  turnTo("search");
  clearResult();
  const text = await file.text();
  const saved = savedIn(text);
  const receipts = saved.map((it) => it?.receipt ?? it);
  const [receipt] = receipts;
  if (!receipt || !receipts.every((it) => it?.signature)) throw new Error(`${file.name} is not a receipt, or a file of receipts.`);
  if (receipt.kind && receipt.kind !== "terms") throw new Error(`${file.name} is the receipt of an explanation. Use “tideline rerun”.`);
  // Of two fields with one name, a reader may see the first, and only the last would be checked.
  if (keysWritten(text) !== keysKept(saved)) throw new Error(`${file.name} has a field twice.`);
  const answer = await rerunSaved(saved[0], signal);
  // An export has a receipt for each page. All must hold, although only the first page is shown.
  const idsIn = ({ hits = [] }) => hits.map(({ id }) => id);
  const pages = [idsIn(answer)];
  for (const later of saved.slice(1)) pages.push(idsIn(await rerunSaved(later, signal)));
  if (receipt.collections) {
    turnTo("several");
    return showRerunOfSeveral(receipts, answer);
  }
  if (!receipt.kind) return showRerun(receipts, answer, pages, signal);
  turnTo("terms");
  return rerunReport(receipt, answer);
}

byId("rerun").onchange = ({ target }) => {
  const [file] = target.files;
  if (file) attempt((signal) => rerun(file, signal).finally(() => (target.value = "")));
};
byId("help-button").onclick = () => byId("help-dialog").showModal();
addEventListener("hashchange", followAddress);
openAccount().then(followAddress);
