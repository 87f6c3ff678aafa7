// Takes marked documents out of a result. The export dialog then opens again over the new result, which the user has not
// looked at. So that must have no document that the old one lacked.

import { post, toJson } from "./api.js";
import { withholdingsOf } from "./filters.js";
import { newSince, PAGE_OF_IDS, windowOf } from "./query.js";
import { fetchAll, idsThatPass } from "./reread.js";

// Gives the `fields` of the new query, and a `snapshot` to read if those name none.
export async function planWithholding(result, query, field, key, signal) {
  const fields = new URLSearchParams(query);
  if (!fields.has(field, key)) fields.append(field, key);
  const [{ filter }] = withholdingsOf(new URLSearchParams([[field, key]]), result.layout);
  const { hits } = await fetchAll(result, { attributes: [] }, PAGE_OF_IDS, undefined, signal);
  // The newest snapshot has all the marks, so its receipts needn't name any withheld document.
  const mustStay = result.sample || result.window || result.like || result.request.collapse || query.has("snapshot") || query.has("drawn_at");
  const snapshot = mustStay ? undefined : await newestWithoutOthers(result, hits, filter, signal);
  if (snapshot === undefined) await withholdInPlace(result, hits, filter, fields, signal);
  return { fields, snapshot };
}

// The newest snapshot, unless the search with this withholding finds a new or a replaced document there.
async function newestWithoutOthers({ collection, layout, request: { text, vector, filter, scope, snapshot } }, hits, withholding, signal) {
  const count = (at, ...more) => post(collection, "search", { text, vector, scope, snapshot: at, filter: { and: [filter, withholding, ...more].filter(Boolean) }, k: 1, count: true }, signal);
  const unchanged = !Object.hasOwn(layout.kinds, "_written") && { not: newSince(String(snapshot), layout) };
  const now = await count();
  let known = 0;
  for (let at = 0; at < hits.length; at += PAGE_OF_IDS) {
    known += (await count(now.snapshot, { in: { _id: hits.slice(at, at + PAGE_OF_IDS).map(({ id }) => id) } }, unchanged)).count;
  }
  return known === now.count ? now.snapshot : undefined;
}

// Keeps the result's snapshot. Documents that were marked later than that go by their ids.
async function withholdInPlace(result, hits, filter, fields, signal) {
  const { snapshot, collapse } = result.request;
  const then = new Set(await idsThatPass(result, hits, filter.not, snapshot, signal));
  const later = (await idsThatPass(result, hits, filter.not, undefined, signal)).filter((id) => !then.has(id));
  const withheld = new Set([...then, ...later]);
  const left = hits.map(({ id }) => id).filter((id) => !withheld.has(id));
  if (left.length === 0) throw new Error("That would withhold every document, so there is nothing to export.");
  // Unlike a named snapshot, this lasts only until the next search. So do `among` and `cut`.
  if (!fields.has("snapshot")) fields.set("drawn_at", snapshot);
  if (later.length > 0) fields.append("withhold", toJson(["_id", ...later]));
  // In a sample, a group or a window, the next document would move up. Under rank fusion, any other group's may too.
  if (result.sample) fields.set("size", left.length);
  if (collapse && withheld.size > 0) fields.append("withhold_groups", toJson([collapse.by, ...withheld]));
  if (result.window || (collapse && windowOf(result.request))) fields.set("among", toJson(left));
  // What is left may no longer fill the window, but the page must go on saying that other matches lie beyond it.
  if (result.window) fields.set("cut", "yes");
}
