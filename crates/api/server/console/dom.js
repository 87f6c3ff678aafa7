// Helpers for building the page. A document may contain hostile markup, so text reaches the page only as text nodes. The
// page's security policy also makes the browser refuse any assignment of markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

export function shape(tag, attributes = {}, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

export function fillTable(table, headings, rows) {
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  table.replaceChildren(row("th", headings), ...rows.map((cells) => row("td", cells)));
}

export function showError(box, error) {
  box.hidden = !error;
  box.replaceChildren();
  if (error) box.append(error.message.replace(/^filter\S*match: /, "“Must also match”, "), element("code", {}, error.code ?? ""));
}

export const hint = (...children) => element("p", { className: "hint" }, ...children);

export const button = (label, onclick, properties) => element("button", { type: "button", onclick, ...properties }, ...[label].flat());

// How many actions are running on each page.
const actions = new Map();

function countActions(page, change) {
  actions.set(page, (actions.get(page) ?? 0) + change);
  page.ariaBusy = actions.get(page) > 0 ? "true" : null;
}

// Returns a function that cancels the running action, starts another, and shows its failure in `errorBox`. Cancelling
// closes the request, which also stops its search on the shards.
export function oneAtATime(page, errorBox) {
  let running = null;
  return async (action) => {
    if (running) running.abort();
    else countActions(page, 1);
    const { signal } = (running = new AbortController());
    showError(errorBox, null);
    await action(signal).catch((error) => signal.aborted || showError(errorBox, error));
    if (signal.aborted) return;
    running = null;
    countActions(page, -1);
    if (!errorBox.hidden) errorBox.scrollIntoView({ block: "nearest" });
  };
}

// Opens a dialog, which stays open and says why if `submit` fails. That calls `commit` before it sends a change, which
// throws if the user has cancelled. Nothing can take the change back afterwards, so the dialog stays until it has ended.
export function openDialog(dialog, submit) {
  const [errorBox, primary, cancel] = [".error", ".primary", ".cancel"].map((part) => dialog.querySelector(part));
  const isOpenedAnew = () => dialog.onsubmit !== onsubmit;
  const onsubmit = async (event) => {
    event.preventDefault();
    primary.disabled = true;
    const failure = await submit(commit).then(() => null, (error) => error);
    if (isOpenedAnew()) return;
    if (failure) keepOpen();
    else dialog.close();
    primary.disabled = cancel.disabled = false;
    showError(errorBox, failure);
  };
  const commit = () => {
    if (isOpenedAnew() || !(dialog.open || cancel.disabled)) throw new Error("It was cancelled.");
    cancel.disabled = true;
  };
  // A page can't refuse a second Escape.
  const keepOpen = () => cancel.disabled && dialog.showModal();
  showError(errorBox, null);
  primary.disabled = cancel.disabled = false;
  cancel.onclick = () => dialog.close();
  Object.assign(dialog, { onsubmit, onclose: keepOpen }).showModal();
}

export const number = (value) => value.toLocaleString("en");

export const plural = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

export function download(name, type, parts) {
  const href = URL.createObjectURL(new Blob(parts, { type }));
  element("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
