// Reads a whole result again, to export or tag it. Documents may have been hidden from the user since. That can also bring
// others in or take them out: the next of a sample or a group moves up, and a hidden document no longer counts for its family.

import { fingerprints, fromJson, pageAfter, post, toJson } from "./api.js";
import { number } from "./dom.js";
import { PAGE_OF_IDS, windowOf } from "./query.js";

export const LARGEST_PAGE = 100_000;
// The hits are kept in the tab's memory.
const MAX_HITS = 200_000;

// A receipt's request has the filter that the key forces.
export const isFiltered = async (collection, scope, signal) => "filter" in fromJson((await post(collection, "search", { scope, k: 1 }, signal)).receipt.request);

export const hiddenSince = () => new Error("This result can't be used any more, because some of its documents have been hidden from you since. Search again.");

export const hasFamilies = ({ request: { filter = {} } }) => toJson(filter).includes('"related":{');

// The ids of those hits that pass the filter, at `snapshot` or now.
export async function idsThatPass({ collection, request: { scope } }, hits, filter, snapshot, signal) {
  const passing = [];
  for (let at = 0; at < hits.length; at += PAGE_OF_IDS) {
    const ids = hits.slice(at, at + PAGE_OF_IDS).map(({ id }) => id);
    const request = { filter: { and: [{ in: { _id: ids } }, filter] }, scope, snapshot, k: ids.length };
    for (const { id } of (await post(collection, "search", request, signal)).hits) passing.push(id);
  }
  return passing;
}

// Fails unless the hits are those of the result.
export async function fetchAll(result, content, pageSize, onProgress, signal) {
  const inPagesOf = (size) => fetchPages(result, content, size, onProgress, signal);
  // Any colleague's mark ends the later pages of families, so they are read again as a single page.
  const all = await inPagesOf(pageSize).catch((error) => (error.code === "forbidden" && hasFamilies(result) ? inPagesOf(LARGEST_PAGE) : Promise.reject(error)));
  if (!result.sample && all.receipts.some((it) => it.hidden)) await requireSame(result, all.hits, signal);
  return all;
}

async function fetchPages({ hits: shown, collection, request, count, total, sample }, content, pageSize, onProgress, signal) {
  // A larger page would widen the window, and so change the ranking.
  const k = Math.min(pageSize, windowOf(request) ?? pageSize);
  const paged = { ...request, k, count: true, profile: false, watch: false, include: [], ...content };
  // The first page of families needs none, and is judged by its count instead.
  if (request.collapse || windowOf(request)) paged.fingerprint = fingerprints.get(shown[0]);
  const hits = [];
  const receipts = [];
  // For a sample, `total` is less than the count. For a receipt whose search had no count, and for groups, it is undefined.
  let wanted = total ?? Infinity;
  do {
    if ((total ?? hits.length) > MAX_HITS) throw new Error(`a browser reads at most ${number(MAX_HITS)} documents; use “tideline export” or “tideline patch” for more`);
    const page = await pageAfter(collection, { ...paged, k: Math.min(k, wanted - hits.length || 1) }, hits.at(-1), signal);
    const differs = sample ? page.hits.some(({ id }) => !sample.has(id)) : page.count !== (count ?? page.count);
    if (differs && page.receipt.hidden) throw hiddenSince();
    if (total === undefined) wanted = page.count;
    for (const hit of page.hits) hits.push(hit);
    receipts.push(page.receipt);
    onProgress?.(hits.length / Math.max(wanted, 1));
    if (page.hits.length < k) break;
  } while (hits.length < wanted);
  if (hits.length !== wanted && !request.collapse) throw receipts.some((it) => it.hidden) ? hiddenSince() : new Error(`${hits.length} of ${wanted} documents arrived`);
  return { hits, receipts };
}

// An equal count proves nothing if as many have come in as have gone. What a search finds before families are withheld can
// only shrink, so if that has its count too, none has gone.
async function requireSame(result, hits, signal) {
  const { collection, request, beforeWithholding, isRerun } = result;
  const found = new Set(hits.map(({ id }) => id));
  if (result.hits.some(({ id }) => !found.has(id))) throw hiddenSince();
  if (beforeWithholding && (await post(collection, "search", beforeWithholding.request, signal)).count !== beforeWithholding.count) throw hiddenSince();
  // A receipt has no such count. The node refuses this search if anything has been hidden.
  if (isRerun && hasFamilies(result)) await post(collection, "search", { ...request, k: 1, skip_hidden: false }, signal);
}
