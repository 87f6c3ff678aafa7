# The console

The console is a review screen: one search box, a table, a viewer, counts that filter, and tags. Its address holds the whole
search, and everything on the page reads that search's snapshot. It is plain JavaScript inside the program, with no framework
and no build step.

**Problem.** Lawyers need a page to search from, and operators one to watch. It must be in the
program, work offline, and show text written by the other side of a lawsuit.

**No framework and no build step.** Its small modules are compiled in with `include_str!`. A bundler
would have made Node.js a condition of `cargo build`, for three pages. We did not try one.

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

## From a list of cards to a review screen

The first console showed each hit as a card, beside a long form and under a line about shards and candidates. Two hits fitted on a
screen. At 1440 by 900, 14 now fit with their excerpts, beside a whole document. None of the choices below was timed.

**Words can't be sorted, tagged or given families, so they become a filter.** The API takes `sort`, `related` and patches only
with filters. Turning those controls off for the commonest kind of search would have puzzled everyone, so the page rewrites
the words as `"a" OR "b"`. It doesn't have the node's tokenizer, and a slightly different cut would tag the wrong documents. So
it counts the words, the filter and both together, at one snapshot. Three equal counts prove that the sets are equal, and otherwise it refuses.

**Filters choose the hits, and families are added last.** The other order makes each count on the left equal to what a click on
it gives, which is tidier. But then choosing a custodian would cut attachments out of a production that says "with families".

**Counts are asked for after the hits**, one request for each open attribute and one for the timeline. In the search itself, they would
have delayed the hits, and an attribute such as a message id would have been counted for nobody. The price is about six
small searches for each one that is typed, all of which are in the audit log.

**The coding panel reads the present, and the table reads its snapshot.** A reviewer must see a colleague's tag before changing
it, and pages of a result must not shift. So an export lacks the tags that were just made, and the page says so after each change.

**A number key doesn't click the panel.** At first it did, after waiting for the panel to load, so `1 j 1 j` typed quickly would lose a
tag. Each key now queues a patch for the document that was on the screen when it was pressed.

**The timeline draws a long gap as a break.** Real mail has messages that are dated years off, and on a true
axis they would squeeze all the rest into a few bars.

## Every node's load

At first the operators' page read the `/metrics` of the node that served it, and linked to the others. That is no use with 400 nodes.
A browser may not call the other nodes, so the serving node asks each of them, as it does for their replicas.

| option | why, or why not |
|---|---|
| Forward each node's whole `/metrics` page | It needs no new figures, but the pages are mostly histograms that the console doesn't show. |
| Send counters, and let the page subtract | The latency stays blank until searches arrive after the page has opened, and a command can't print it at all. |
| **Each node keeps its last minute of searches** | Chosen. It costs one short lock for each search and at most 8,192 samples, and the percentiles are exact. |

We did not time any of them. Failed searches are left out of the latency, or an overloaded node that refuses quickly would look fast.
A node that runs an earlier program doesn't know the request, and is shown without a report. We checked that by hand with one such node of three.

## What real mail showed

Screenshots of the demo looked finished, because its messages are short. With real and hostile messages they showed these faults:

- The viewer scrolled to the first hit, and took the subject and the sender out of sight. They now stay at the top.
- Mail that was wrapped at 72 columns was wrapped again. The viewer is wider, its type smaller, and its edge can be dragged.
- A list of 1,029 recipients was cut after two lines, with no sign of the rest. The label now gives their number.
- A right-to-left override made an id that ends in `.exe` seem to end in `.pdf`. In fields, such characters are now shown as a replacement character.
- Nothing in the table showed that a document was privileged.
