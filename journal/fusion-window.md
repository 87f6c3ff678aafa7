# Rank fusion's window is not all matches

An export by words and a vector stops if rank fusion's window leaves matches out, and so does Python's `ranking`. A limit or a named fusion says that the window
is wanted. Every count that the window may have cut says so.

## The problem

A hybrid export said "Exported 1961 of 1961 matches", where the word alone had 6,237. By the contract only the documents in the two windows match, so the number was right, and misled.

## The options

| option | what is wrong with it |
|---|---|
| Widen the window | It changes every score, and ends at 100,000. |
| Use a sum by default | It is another ranking than `search` showed, and with a vector it matches nearly everything. |
| Mention the window in the summary | A script goes on with the short file. |
| **Stop, and offer the three things that may be meant** | Chosen: all matches by a sum, the documents with the words, or the best N. |

A fused count below the window shows that neither ranking filled it. Otherwise one more search, by a sum with `k` of 1, counts all matches. Tagging takes only filters, so it never had the fault.

## A wrong guess

The answer first got a field `cut_by_window`. The check of the promises compares whole answers with an oracle's, as a careful client might, and reported 26 wrong ones. It is now a header, and
clients work it out from their request and the count.
