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

// With a body it is a POST. A refusal is thrown with its code, and never looks like a result.
export async function call(path, body, signal) {
  const key = sessionStorage.getItem(KEY);
  const headers = { "content-type": "application/json", ...(key && { authorization: `Bearer ${key}` }) };
  const request = { method: body ? "POST" : "GET", headers, body: toJson(body), signal };
  const response = await fetch(path, request).catch(() => {
    throw new Error("The node that served this page doesn't answer. Any other node has the same console.");
  });
  const reply = fromJson(await response.text());
  if (response.ok) return reply;
  if (response.status === 401) dispatchEvent(new Event("unauthorized"));
  if (response.status === 401 && !key) throw new Error("This cluster needs an API key.");
  throw Object.assign(new Error(reply.error.message), { code: reply.error.code });
}

export function pageAfter(collection, request, hit, signal) {
  const after = hit && { score_bits: hit.score_bits, id: hit.id };
  return call(`${collectionPath(collection)}/search`, { ...request, after }, signal);
}
