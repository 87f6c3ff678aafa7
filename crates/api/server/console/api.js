// Calls to the node that served this page. Attributes are 64-bit, so integers that a double would
// round travel as BigInt.

import { credentials } from "./sign-in.js";

export const collectionPath = (name) => `v1/collections/${encodeURIComponent(name)}`;

export const toJson = (value, indent) =>
  JSON.stringify(value, (_, item) => (typeof item === "bigint" ? exactly(item) : item), indent);

export const fromJson = (text) =>
  JSON.parse(text, (_, item, context) =>
    typeof item === "number" && !Number.isSafeInteger(item) && /^-?\d+$/.test(context?.source)
      ? BigInt(context.source)
      : item,
  );

function exactly(integer) {
  if (Number.isSafeInteger(Number(integer))) return Number(integer);
  if (!JSON.rawJSON) throw new Error(`this browser can't send ${integer} exactly`);
  return JSON.rawJSON(String(integer));
}

// The highest place in the log that the node has given. By it, the node refuses a change that arrives too late, and
// any request if it has itself gone back.
let position = "0";

// A place is a number, perhaps with the names of its log and its moment after dots. The node gives one of another log
// only if that replaces the log of the one that was sent.
function noteAnswer(sent, given) {
  const logOf = (place) => place.split(".")[1];
  const isLater = logOf(given) === logOf(position) ? parseInt(given) > parseInt(position) : logOf(sent) === logOf(position);
  if (isLater) position = given;
}

// For the idempotency key of each write that has failed, the position of that try. A later try keeps it, so that the node
// refuses to undo what has happened since.
const failedAt = new Map();

const RESENDS_IF_LATE = 3;
// A node ends a search after this long, unless it names another deadline. One that is silent for longer still has hung.
const NODES_DEADLINE_MS = 30_000;
const GRACE_MS = 30_000;

// A signal for a request that must be answered sooner than that.
export const within = (ms, signal) => AbortSignal.any([AbortSignal.timeout(ms), signal].filter(Boolean));

// Throws an error with the API's `code` unless the node answers with a result.
async function exchangeAsOf(asOf, method, path, body, signal) {
  const headers = { "content-type": "application/json", "tideline-position": asOf, ...(await credentials()) };
  const limit = within((body?.timeout_ms ?? NODES_DEADLINE_MS) + GRACE_MS, signal);
  const unanswered = () => {
    const inTime = limit.reason?.name === "TimeoutError" ? " in time" : "";
    throw new Error(`The node that served this page doesn't answer${inTime}. Any other node has the same console.`);
  };
  const response = await fetch(path, { method, headers, body: toJson(body), signal: limit, redirect: "manual" }).catch(unanswered);
  if (response.type === "opaqueredirect") throw new Error("A proxy redirects the console's requests. If it wants a sign-in, reload the page.");
  const text = await response.text().catch(unanswered);
  const given = response.headers.get("tideline-position");
  if (given) noteAnswer(headers["tideline-position"], given);
  if (response.ok) return { text, fingerprint: response.headers.get("tideline-fingerprint") };
  if (response.status === 401) dispatchEvent(new Event("unauthorized"));
  if (response.status === 401 && !headers.authorization) throw new Error("This cluster needs an API key, or a sign-in.");
  const { message, code, position: newer, dropped } = errorIn(text) ?? { message: `A proxy or gateway answered in the node's place, with the status ${response.status}.` };
  if (newer && !given) noteAnswer(asOf, String(newer));
  // The node's advice is for programs.
  const said = newer ? message.replace(/If it is still wanted.*/s, "If it is still wanted, search again and make it anew.") : message;
  throw Object.assign(new Error(said), { code, isOnlyOutdated: Boolean(newer) && code === "overloaded" && !dropped });
}

// Only the first try of a write with a key gets a newer position, since the page's may just be old.
async function exchange(method, path, body, signal) {
  const key = body?.idempotency_key;
  for (let resends = 0; ; resends++) {
    const asOf = failedAt.get(key) ?? position;
    try {
      return await exchangeAsOf(asOf, method, path, body, signal);
    } catch (error) {
      if (!key || failedAt.has(key)) throw error;
      if (error.isOnlyOutdated && resends < RESENDS_IF_LATE) continue;
      failedAt.set(key, asOf);
      throw error;
    }
  }
}

function errorIn(text) {
  try {
    const { error } = fromJson(text);
    return error.message && error;
  } catch {
    return undefined;
  }
}

export const send = async (...request) => (await exchange(...request)).text;

// Sends a POST if there is a body, and otherwise a GET.
export async function call(path, body, signal) {
  const { text, fingerprint } = await exchange(body ? "POST" : "GET", path, body, signal);
  return Object.defineProperty(fromJson(text), "fingerprint", { value: fingerprint });
}

// A result is read at one snapshot, and must go on working while colleagues hide some of its documents from the user.
export function post(collection, route, body, signal) {
  const skipping = (request) => ({ skip_hidden: true, ...request });
  const bodies = { search: skipping, patch: skipping, searches: (batch) => ({ ...batch, searches: batch.searches.map(skipping) }) };
  return call(`${collectionPath(collection)}/${route}`, (body.snapshot !== undefined && bodies[route]?.(body)) || body, signal);
}

// For each hit, that of its page.
export const fingerprints = new WeakMap();

export async function pageAfter(collection, request, hit, signal) {
  const place = request.sort ? { sort: hit?.sort ?? null } : { score_bits: hit?.score_bits };
  const after = hit ? { ...place, id: hit.id } : request.after;
  const page = await post(collection, "search", { fingerprint: fingerprints.get(hit), ...request, after }, signal);
  if (page.fingerprint) for (const each of page.hits) fingerprints.set(each, page.fingerprint);
  return page;
}

// The id goes in the query, because a browser drops the ids "." and ".." from a path.
export function fetchDocument(collection, id, snapshot, signal) {
  const query = `id=${encodeURIComponent(id)}${snapshot === undefined ? "" : `&snapshot=${snapshot}&skip_hidden=true`}`;
  return call(`${collectionPath(collection)}/documents?${query}`, undefined, signal);
}
