// What the user may change, so that the page offers nothing else. The node decides in any case.

import { call } from "./api.js";

let grants = [];
let name;

export const userName = () => name;

export async function loadRights(signal) {
  const identity = await call("v1/whoami", undefined, signal);
  name = identity.user ?? identity.name;
  grants = identity.grants?.length ? identity.grants : [identity];
}

const grantsFor = ({ layout, request: { scope } }) =>
  grants.filter(({ collections, scopes }) => (collections?.includes(layout.name) ?? true) && (scope === undefined || (scopes?.includes(scope) ?? true)));

const allowsPatch = ({ role, may_patch = [] }, name) => role === "write" || role === "admin" || may_patch.includes(name);

// Whether the user reads a result without a filter, but may patch this attribute only under one.
export function patchesLessThanShown(result, name) {
  const unfiltered = grantsFor(result).filter(({ filter, scopes }) => !filter && (!scopes || result.request.scope !== undefined));
  return unfiltered.length > 0 && !unfiltered.some((grant) => allowsPatch(grant, name));
}

// The tags and flags that the user may patch in a result, and whether they may add another.
export function codingOf({ layout, request }) {
  const own = grantsFor({ layout, request });
  const mayPatch = (name) => own.some((grant) => allowsPatch(grant, name));
  return { tags: layout.tags.filter(mayPatch), flags: layout.flags.filter(mayPatch), mayAddField: own.some(({ role }) => role === "admin") };
}

export function hasFieldsToCode(result) {
  const { tags, flags } = codingOf(result);
  return tags.length + flags.length > 0;
}

export const mayCode = (result) => hasFieldsToCode(result) || codingOf(result).mayAddField;
