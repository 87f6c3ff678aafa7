// How the first box is read. Ranking drops quotes, operators and wildcards, and finds every document with any of
// the words, so text that has some is run as an expression. The command line has the same rule, in
// `looks_like_expression`.

const OPERATOR = /^(AND|OR|NOT|([Ww]|[Pp][Rr][Ee])\/\d+)$/;
const MARKED = /["“”*?=~!()[\]{}|\\]|^[-+#/][\p{L}\p{M}\p{N}]|[%:][\p{L}\p{M}]/u;

export const looksLikeExpression = (text) => text.split(/\s+/).some((word) => OPERATOR.test(word) || MARKED.test(word));

export function reading(text) {
  if (!text) return "";
  if (looksLikeExpression(text)) return `Read as a Boolean search, and listed by id: ${text}`;
  return `Read as words: a document with any of them matches, and the best come first: ${text}`;
}

// A refusal of the first box's expression must not be blamed on the second box.
export function blameFirstBox(error, path) {
  if (!error.message.startsWith(path)) throw error;
  const lead = "The first box has quotes, operators or wildcards, so it was read as a Boolean search; ";
  error.message = `${lead}${error.message.slice(path.length)}. To rank by its words, leave those out.`;
  throw error;
}
