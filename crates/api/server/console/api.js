// Calls to the node that served this page. Attributes are 64-bit, so integers that a double would
// round travel as BigInt.

const KEY = "tideline-key";

export const setKey = (key) => sessionStorage.setItem(KEY, key.trim());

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

// Throws an error with the API's `code` unless the node answers with a result.
export async function send(method, path, body, signal) {
  const key = sessionStorage.getItem(KEY);
  const headers = { "content-type": "application/json", ...(key && { authorization: `Bearer ${key}` }) };
  const response = await fetch(path, { method, headers, body: toJson(body), signal }).catch(() => {
    throw new Error("The node that served this page doesn't answer. Any other node has the same console.");
  });
  const text = await response.text();
  if (response.ok) return text;
  if (response.status === 401) dispatchEvent(new Event("unauthorized"));
  if (response.status === 401 && !key) throw new Error("This cluster needs an API key.");
  const { message, code } = fromJson(text).error;
  throw Object.assign(new Error(message), { code });
}

// Sends a POST if there is a body, and otherwise a GET.
export const call = async (path, body, signal) => fromJson(await send(body ? "POST" : "GET", path, body, signal));

export const post = (collection, route, body, signal) => call(`${collectionPath(collection)}/${route}`, body, signal);

export function pageAfter(collection, request, hit, signal) {
  const place = request.sort ? { sort: hit?.sort ?? null } : { score_bits: hit?.score_bits };
  return post(collection, "search", { ...request, after: hit && { ...place, id: hit.id } }, signal);
}

// The id goes in the query, because a browser drops the ids "." and ".." from a path.
export function fetchDocument(collection, id, snapshot, signal) {
  const query = `id=${encodeURIComponent(id)}${snapshot === undefined ? "" : `&snapshot=${snapshot}`}`;
  return call(`${collectionPath(collection)}/documents?${query}`, undefined, signal);
}
