// What the user may change, so that the page offers nothing else. The node decides in any case.

import { call } from "./api.js";

let grants = [];

export async function loadRights(signal) {
  const identity = await call("v1/whoami", undefined, signal);
  grants = identity.grants?.length ? identity.grants : [identity];
}

// The tags and flags that the user may patch in a result, and whether they may add another.
export function codingOf({ layout, request: { scope } }) {
  const own = grants.filter(({ collections, scopes }) => (collections?.includes(layout.name) ?? true) && (scope === undefined || (scopes?.includes(scope) ?? true)));
  const mayPatch = (name) => own.some(({ role, may_patch = [] }) => role === "write" || role === "admin" || may_patch.includes(name));
  return { tags: layout.tags.filter(mayPatch), flags: layout.flags.filter(mayPatch), mayAddField: own.some(({ role }) => role === "admin") };
}

export function hasFieldsToCode(result) {
  const { tags, flags } = codingOf(result);
  return tags.length + flags.length > 0;
}

export const mayCode = (result) => hasFieldsToCode(result) || codingOf(result).mayAddField;
