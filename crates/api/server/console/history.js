// Who changed the document in the viewer, and when. It is fetched only while its section is open.

import { call, collectionPath, toJson } from "./api.js";
import { button, byId, element, hint } from "./dom.js";
import { caption } from "./layout.js";

const VERBS = { upsert: "Written", patch: "Coded", delete: "Deleted", purge: "Purged", reveal: "Made visible to you" };

let loading = new AbortController();

export function showHistory(collection, id) {
  const section = byId("history");
  const list = section.querySelector("ol");
  const load = async (before) => {
    loading.abort();
    loading = new AbortController();
    const { signal } = loading;
    if (before === undefined) list.replaceChildren();
    if (!section.open) return;
    try {
      const query = new URLSearchParams({ id, ...(before !== undefined && { before }) });
      const page = await call(`${collectionPath(collection)}/document-history?${query}`, undefined, signal);
      list.querySelector("li:has(button)")?.remove();
      list.append(...page.changes.map(entry));
      if (page.before !== undefined) list.append(element("li", {}, button("Show older changes", () => load(page.before), { className: "quiet" })));
    } catch (error) {
      if (!signal.aborted) list.append(element("li", {}, hint(error.message)));
    }
  };
  section.ontoggle = () => load();
  load();
}

function entry({ snapshot, kind, author = {}, attributes, text_changed }) {
  const who = author.user && author.by ? `${author.user} (${author.by})` : (author.user ?? author.by);
  const when = author.at ? `${author.at.slice(0, 19).replace("T", " ")} UTC, ` : "";
  const spelled = (value) => (value === null ? "nothing" : toJson(value));
  const changes = Object.entries(attributes).map(([name, { from, to }]) => `${caption(name)}: ${spelled(from)} → ${spelled(to)}`);
  const lines = [...(text_changed ? ["The text"] : []), ...changes].map((line) => element("div", { className: "hint" }, line));
  return element("li", {}, `${VERBS[kind]}${who ? ` by ${who}` : ""} · ${when}write ${snapshot}`, ...lines);
}
