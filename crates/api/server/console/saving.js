// Every change goes through here. It shows as unsaved from the click until the node has confirmed it, or until the user
// has dismissed its failure, and meanwhile the browser asks before it leaves the page.

import { button, byId, element, plural } from "./dom.js";

// Changes go one after another, so that they take effect in the order that they were made.
let last = Promise.resolve();
let underWay = 0;
// By the keys of their changes.
const failures = new Map();
// Each is a change that has been begun and not yet given to `save`, with `isBegun` and `finish`.
const drafts = new Set();

export const hasUnsaved = () => underWay + failures.size > 0;

export const earlierChanges = () => last;

// Runs `change` in its turn. The caller shows a failure.
export function inTurn(change) {
  count(1);
  const outcome = last.then(change).finally(() => count(-1));
  last = outcome.catch(() => {});
  return outcome;
}

// Like `inTurn`, but the reviewer may have moved on, so a failure stays on the page until it is dismissed. `change` must be
// safe to repeat.
export function save(key, describe, change, onSaved) {
  const fail = ({ message, code = "" }) => {
    const failure = element("p", { className: "error" }, `${describe()} was not confirmed: ${message}`, element("code", {}, code));
    const dismiss = () => {
      failures.delete(key);
      failure.remove();
      count(0);
    };
    failures.set(key, { dismiss, repeat: () => save(key, describe, change, onSaved) });
    failure.append(button("Dismiss", dismiss, { className: "quiet" }));
    byId("failed-saves").append(failure);
    count(0);
  };
  // The failure is on the page before the change stops counting as under way.
  return inTurn(() => change().then(() => true, fail)).then((isSaved) => isSaved && onSaved());
}

export const dismissFailure = (key) => failures.get(key)?.dismiss();

// The draft is finished when `signal` says that the user has moved on, or when an action needs all changes.
export function keepDraft(draft, signal) {
  drafts.add(draft);
  signal.addEventListener("abort", () => drafts.delete(draft) && draft.finish());
}

export async function changesEnded() {
  for (const draft of drafts) draft.finish();
  while (underWay > 0) await last;
}

// An export must not pass a mark that the user has made, and that the node doesn't have.
export async function requireAllSaved() {
  await changesEnded();
  if (hasUnsaved()) throw new Error("Nothing was exported, because a change of yours is not confirmed. Try it again or dismiss it first.");
}

function count(change) {
  underWay += change;
  const failed = failures.size;
  const parts = [underWay > 0 && `Saving ${plural(underWay, "change")}…`, failed > 0 && `${plural(failed, "change")} not saved`];
  byId("unsaved").textContent = parts.filter(Boolean).join(" ");
  byId("unsaved").classList.toggle("failed", failed > 0);
  byId("save-again").hidden = failed === 0;
  if (hasUnsaved()) byId("notice").hidden = true;
}

byId("save-again").onclick = () => {
  for (const { dismiss, repeat } of [...failures.values()]) {
    repeat();
    dismiss();
  }
};
addEventListener("beforeunload", (event) => {
  if (hasUnsaved() || [...drafts].some((draft) => draft.isBegun())) event.preventDefault();
});
