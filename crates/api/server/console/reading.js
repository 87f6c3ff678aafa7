// How the search box is read. Ranking drops quotes, operators and wildcards, and finds every document with any of
// the words, so text that has some is run as an expression. The command line has the same rule, in
// `looks_like_expression`.

import { post } from "./api.js";
import { byId, element, hint, number, plural } from "./dom.js";

const OPERATOR = /^(AND|OR|NOT|([Ww]|[Pp][Rr][Ee])\/\d+)$/;
const MARKED = /["“”*?=~!()[\]{}|\\]|^[-+#/][\p{L}\p{M}\p{N}]|[%:][\p{L}\p{M}]/u;
// After this many words without an operator, a final ? ends a question.
const QUESTION_WORDS = 3;
const TOKENS_INLINE = 4;
// `explain` lists no more than these for one pattern.
const TOKENS_LISTED = 1000;

export function looksLikeExpression(text) {
  const words = text.trim().split(/\s+/);
  if (words.length >= QUESTION_WORDS) words.push(words.pop().replace(/\?$/, ""));
  return words.some((word) => OPERATOR.test(word) || MARKED.test(word));
}

// Rewords an error that is about the search box, which is always the first condition of the filter.
export function explainSearchBoxError(error) {
  const path = /^filter(\.related\.to|\.and\[0\])*\.match: /;
  if (!path.test(error.message)) throw error;
  const lead = "The search box has quotes, operators or wildcards, so it was read as a Boolean search; ";
  error.message = `${lead}${error.message.replace(path, "")}. To rank by its words, leave those out.`;
  throw error;
}

export function showReading(said = "", expression = "") {
  byId("asked").replaceChildren(said, " ", element("code", {}, expression));
  byId("expansions").replaceChildren();
}

// The hits are shown without waiting for this, and stay if it fails.
export async function showExpansions({ collection, request, expression, explained }, signal) {
  if (!expression) return;
  const { scope, snapshot } = request;
  try {
    const answer = explained ?? (await post(collection, "explain", { match: expression, scope, snapshot }, signal));
    byId("asked").lastChild.textContent = answer.match;
    const lists = Object.entries(answer.expansions ?? {}).map(([pattern, tokens]) => expansion(pattern, tokens, answer.approximate));
    byId("expansions").replaceChildren(...lists);
  } catch (error) {
    if (!signal.aborted) byId("expansions").replaceChildren(`Its patterns could not be listed: ${error.message}`);
  }
}

function expansion(pattern, tokens, approximate = []) {
  const first = tokens.slice(0, TOKENS_INLINE).map(({ token }) => token).join(", ") || "no word";
  const rest = tokens.length > TOKENS_INLINE ? ` and ${number(tokens.length - TOKENS_INLINE)}${tokens.length < TOKENS_LISTED ? "" : " or"} more` : "";
  const caveat = approximate.includes(pattern) ? " (dtSearch itself may differ)" : "";
  const all = tokens.map(({ token, count }) => `${token} (${plural(count, "document")})`).join(", ");
  const summary = element("summary", {}, element("code", {}, pattern), ` finds ${first}${rest}${caveat}`);
  return element("details", { className: "expansion" }, summary, hint(all));
}
