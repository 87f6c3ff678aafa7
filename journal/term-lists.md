# Term lists from letters and spreadsheets

What can only be a list's layout, such as `1.` on every line, is taken off. A line that could be layout or a term is refused, with its number. A command
that uses the list as one filter names the terms without a hit, and stops if none has one.

## The problem

In dtSearch adjacent words are a phrase. So `1. price` ran as `"1 price"`, and an export said "0 of 0 matches". The same happened to `* price`, to a second column, to
`price,bid`, to Word's line break within a paragraph, and to Excel's `"""price fixing"" and bid"`. Windows-1252 was refused.

## The options

| option | what is wrong with it |
|---|---|
| Strip whatever looks like a number | `10 Downing Street`, `J. Smith` and `3. Quartal` are terms. |
| Refuse every numbered list | Nearly every agreed list is numbered. |
| Refuse a term without hits | Real lists have many. |
| Parse `.csv` as CSV | Most such files are typed by hand, and their quotes are the terms' own. Excel's `.txt` is quoted too. |
| **Judge the list as a whole** | Chosen. Labels are layout if most lines have one, and a bare number is doubtful if the lines count up. |

No rule will know every layout, so the count of each term's hits is the net beneath them. It evaluates the list a second time. For 500 proximities with wildcards on
200,000 documents, a whole export took the node 0.83, 0.72 and 0.78 CPU-seconds, against 0.63, 0.64 and 0.62 (busy machine, AMD EPYC, Zen 5).

## A wrong guess

The rule is written once, in the crate `api`, and the console gets it from the node. At first the node applied it to every request for a term report. The check of the promises
then failed 12 times in 40 seconds: it sends sound expressions with tabs as blanks, and they were refused as columns. A program's expressions are not a pasted list. So the refusals
now need `"pasted": true`, and a tab beside an operator is only a blank. Terms that `match` accepts are run as they stand.
