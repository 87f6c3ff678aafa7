// A document's text with its hits marked: whole for the viewer, or as an excerpt for the table.

import { element } from "./dom.js";

const PLAIN_EXCERPT_CHARACTERS = 280;

// The passage that gave the document its score is shaded. The offsets of passages and highlights count bytes.
export function wholeText({ text, highlights = [] }, passage) {
  const bytes = new TextEncoder().encode(text);
  const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  const fill = (box, start, end) => {
    const inside = highlights.filter((it) => it.start < end && start < it.end);
    const cuts = [start, ...inside.flatMap((it) => [Math.max(start, it.start), Math.min(end, it.end)]), end];
    for (const piece of marked(cuts.slice(1).map((cut, at) => decoder.decode(bytes.subarray(cuts[at], cut))))) box.append(piece);
    return box;
  };
  if (!passage) return fill(new DocumentFragment(), 0, bytes.length);
  const whole = fill(new DocumentFragment(), 0, passage.start);
  whole.append(fill(element("span", { className: "passage", title: "The passage that is closest in meaning" }), passage.start, passage.end));
  return fill(whole, passage.end, bytes.length);
}

// The words that matched, or else the passage that did, or else the beginning. A rerun has only what its search asked for.
export function excerptOf({ excerpt, passage, text = "" }) {
  const showsPassage = passage?.index > 0 && !(excerpt?.parts.length > 1);
  const parts = showsPassage ? [`… ${passage.text.slice(0, PLAIN_EXCERPT_CHARACTERS)}`] : (excerpt?.parts ?? [text.slice(0, PLAIN_EXCERPT_CHARACTERS)]);
  // The excerpt is one line, so the end of a paragraph gets a mark.
  return marked(parts.map((part) => part.replace(/\r?\n(\r?\n)+/g, " ¶ ")));
}

// The pieces are alternately plain and highlighted.
const marked = (pieces) => pieces.map((piece, at) => (at % 2 ? element("mark", {}, piece) : piece));
