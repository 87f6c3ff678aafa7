// Says when a form no longer describes the answer beside it.

import { toJson } from "./api.js";
import { byId } from "./dom.js";

// `read` gives what the form says. Returns a function that takes the same for the answer that is shown.
export function watchForm(noticeId, read) {
  let answered;
  const compare = () => (byId(noticeId).hidden = toJson(read()) === toJson(answered));
  for (const type of ["input", "change", "hashchange", "collectionchange", "formchange"]) addEventListener(type, compare);
  return (asked) => {
    answered = asked;
    compare();
  };
}

// What a form says, with the collection and the scope in the header.
export const valuesOf = (formId) => [byId("collection"), byId("scope"), ...byId(formId).elements].map(({ value }) => value.trim());
