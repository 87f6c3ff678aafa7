// A document's text with its hits marked: whole for the viewer, or as an excerpt for the table.

import { element } from "./dom.js";

const CONTEXT_CHARACTERS = 44;
const PLAIN_EXCERPT_CHARACTERS = 280;
const HIGHLIGHTS_IN_EXCERPT = 6;
const HEADERS = /^(?:(?:From|To|Cc|Bcc|Date|Sent|Subject|Attachments): .*\r?\n)+\s*/;

export const wholeText = (hit) => marked(split(hit.text ?? "", hit.highlights ?? []));

export function excerptOf(hit) {
  const pieces = split(hit.text ?? "", hit.highlights ?? []);
  // A message's headers are in the row's cells already.
  pieces[0] = pieces[0].replace(HEADERS, "");
  return excerpt(pieces);
}

// Cuts the text into pieces that are alternately plain and highlighted. The first and the last are plain. The offsets of
// highlights count bytes.
function split(text, highlights) {
  const bytes = new TextEncoder().encode(text);
  const cuts = [0, ...highlights.flatMap(({ start, end }) => [start, end]), bytes.length];
  const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  return cuts.slice(1).map((end, at) => decoder.decode(bytes.subarray(cuts[at], end)));
}

const marked = (pieces) => pieces.map((piece, at) => (at % 2 ? element("mark", {}, piece) : piece));

function excerpt(whole) {
  // The excerpt is one line, so the end of a paragraph gets a mark.
  const pieces = whole.map((piece) => piece.replace(/\r?\n(\r?\n)+/g, " ¶ "));
  if (pieces.length === 1) return [head(pieces[0], PLAIN_EXCERPT_CHARACTERS)];
  const shown = pieces.slice(0, 2 * HIGHLIGHTS_IN_EXCERPT + 1);
  const shorten = (piece, at) => {
    if (at === 0) return tail(piece);
    if (at === pieces.length - 1) return head(piece, CONTEXT_CHARACTERS);
    // The excerpt ends here with an ellipsis, because more highlights follow.
    if (at === shown.length - 1) return head(piece, Math.min(CONTEXT_CHARACTERS, piece.length - 1));
    return at % 2 || piece.length <= 2 * CONTEXT_CHARACTERS ? piece : head(piece, CONTEXT_CHARACTERS) + tail(piece).slice(1);
  };
  return marked(shown.map(shorten));
}

const head = (text, length) => (text.length > length ? `${text.slice(0, length).replace(/\s+\S*$/, "")} …` : text);

const tail = (text) =>
  text.length > CONTEXT_CHARACTERS ? `… ${text.slice(-CONTEXT_CHARACTERS).replace(/^\S*\s+/, "")}` : text;
