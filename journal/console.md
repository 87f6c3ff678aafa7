# The console

**Problem.** Lawyers need a page to search from, and operators one to watch. It must be in the
program, work offline, and show text written by the other side of a lawsuit.

**No framework and no build step.** Nine small modules are compiled in with `include_str!`. A bundler
would have made Node.js a condition of `cargo build`, for two pages. We did not try one.

**Hostile text is stopped twice.** The code makes only text nodes. The page's policy also tells the
browser to refuse any assignment of markup (Trusted Types) and any script but ours, so a later slip
fails loudly. In a CSV, a cell that begins like a formula gets an apostrophe; quoting does not help.

**Three traps.**

- Highlights are in bytes of UTF-8, and JavaScript counts UTF-16. The text is cut as bytes.
- Attributes are 64-bit, and `JSON.parse` rounds them. The console reads the digits themselves, and a
  test filters and exports integers above 2^53.
- If a search fails, the last one's hits would pass for its answer. They are hidden before each
  search is sent.

**Only a replica's own node knows its state**, and a browser may not call other nodes. So the node
that serves the page asks them, in `GET /v1/cluster/replicas`. That is one call to every node every two
seconds while the page is open, which we prefer to every node reporting all the time.

**Looking at screenshots** found what the tests did not: an excerpt that stopped at its fifth highlight
with no ellipsis, as if the sentence ended there.
