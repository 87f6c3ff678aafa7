// Says when a form no longer describes the answer beside it, and keeps what it says through a reload.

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

// A form's controls, with the collection and the scope in the header.
const controlsOf = (formId) => [byId("collection"), byId("scope"), ...byId(formId).elements];

export const valuesOf = (formId) => controlsOf(formId).map(({ value }) => value.trim());

// The page's entry in the browser's history keeps what its form says through a reload. The address would show it to others.
function keepForm() {
  const form = document.querySelector("main:not([hidden], #search) > form");
  if (form) history.replaceState({ [form.id]: controlsOf(form.id).map(({ value }) => value) }, "");
}

// Returns whether anything was kept.
export function restoreForm(formId) {
  const values = history.state?.[formId];
  // The first is the collection, which decides what the others offer.
  for (let at = 1; at < (values?.length ?? 0); at++) controlsOf(formId)[at].value = values[at];
  return Boolean(values);
}

export const keptCollection = (formId) => history.state?.[formId]?.[0];

for (const type of ["input", "change", "submit"]) addEventListener(type, keepForm);
