// Which tag each number key stands for. A tag gets the next free key when it is first offered, and keeps it until the user
// renumbers. The browser stores the list, for each user, collection and scope, so a reload or another tab changes nothing.

import { toJson } from "./api.js";
import { userName } from "./rights.js";

const KEYS = 9;

const storageKey = ({ collection, request: { scope } }) => `tideline-keys/${toJson([userName(), collection, scope])}`;

// An attribute and a tag for each key, from 1 on.
export const numberedTags = (result) => JSON.parse(localStorage.getItem(storageKey(result))) ?? [];

export const placeOf = (numbered, name, tag) => numbered.findIndex((it) => it[0] === name && it[1] === tag);

export function giveKeys(result, name, tags) {
  const numbered = numberedTags(result);
  const added = [...tags].filter((tag) => placeOf(numbered, name, tag) < 0).slice(0, KEYS - numbered.length);
  if (added.length > 0) localStorage.setItem(storageKey(result), JSON.stringify([...numbered, ...added.map((tag) => [name, tag])]));
}

export const forgetKeys = (result) => localStorage.removeItem(storageKey(result));
