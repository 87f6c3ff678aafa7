// One hit: an excerpt around its highlights, which opens into the whole text.

import { element } from "./dom.js";

const CONTEXT_CHARACTERS = 90;
const PLAIN_EXCERPT_CHARACTERS = 280;
const HIGHLIGHTS_IN_EXCERPT = 6;

export function hitCard(hit, findSimilar) {
  const pieces = split(hit.text ?? "", hit.highlights ?? []);
  const text = element("p", { className: "text" }, ...excerpt(pieces));
  const toggle = element("button", { className: "quiet" }, "Full text");
  toggle.onclick = () => {
    const isWhole = text.classList.toggle("whole");
    text.replaceChildren(...(isWhole ? marked(pieces) : excerpt(pieces)));
    toggle.textContent = isWhole ? "Excerpt" : "Full text";
  };
  const chip = ([name, value]) => element("span", { className: "chip" }, element("i", {}, name), [value].flat().join("; "));
  const score = element("span", { className: "score", title: `bits ${hit.score_bits}` }, hit.score.toPrecision(5));
  const similar = element("button", { className: "quiet", onclick: () => findSimilar(hit.id) }, "More like this");
  const actions = element("span", { className: "actions" }, toggle, similar);
  return element(
    "li",
    { className: "card hit" },
    element("div", { className: "row" }, element("h2", {}, hit.id), score),
    text,
    element("div", { className: "row chips" }, ...Object.entries(hit.attributes ?? {}).map(chip), actions),
  );
}

// Plain and highlighted stretches in turn, beginning and ending with a plain one. Offsets are bytes.
function split(text, highlights) {
  const bytes = new TextEncoder().encode(text);
  const cuts = [0, ...highlights.flatMap(({ start, end }) => [start, end]), bytes.length];
  const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  return cuts.slice(1).map((end, at) => decoder.decode(bytes.subarray(cuts[at], end)));
}

const marked = (pieces) => pieces.map((piece, at) => (at % 2 ? element("mark", {}, piece) : piece));

function excerpt(whole) {
  // Or a mail's subject would run on into its body.
  const pieces = whole.map((piece) => piece.replace(/\r?\n(\r?\n)+/g, " ¶ "));
  if (pieces.length === 1) return [head(pieces[0], PLAIN_EXCERPT_CHARACTERS)];
  const shown = pieces.slice(0, 2 * HIGHLIGHTS_IN_EXCERPT + 1);
  const shorten = (piece, at) => {
    if (at === 0) return tail(piece);
    if (at === pieces.length - 1) return head(piece, CONTEXT_CHARACTERS);
    // It stops before the next highlight, which would look like no match if it were shown unmarked.
    if (at === shown.length - 1) return head(piece, Math.min(CONTEXT_CHARACTERS, piece.length - 1));
    return at % 2 || piece.length <= 2 * CONTEXT_CHARACTERS ? piece : head(piece, CONTEXT_CHARACTERS) + tail(piece).slice(1);
  };
  return marked(shown.map(shorten));
}

const head = (text, length) => (text.length > length ? `${text.slice(0, length).replace(/\s+\S*$/, "")} …` : text);

const tail = (text) =>
  text.length > CONTEXT_CHARACTERS ? `… ${text.slice(-CONTEXT_CHARACTERS).replace(/^\S*\s+/, "")}` : text;
