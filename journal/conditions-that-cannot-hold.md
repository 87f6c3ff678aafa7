# Conditions that can't hold

The command line compares each condition's value with those that the documents have, before it runs. It refuses a value that none has, and
one that others spell differently. `--allow-absent-values` and quotes say that a condition is meant as it stands.

## The problem

`--withhold privileged=true` on a keyword of `Yes`, `No` and `Redact` is well typed, finds nothing, and so withholds nothing. So does
`tags=clawbak`. `responsive=Yes` misses `YES`, and `size>1000` on a keyword puts 900 above 1000. Each exited with 0.

## The options

| option | what is wrong with it |
|---|---|
| Read `true` as any spelling of yes | It guesses, does nothing for `Redact` or a typing error, and makes `=` differ from the API's `eq`. |
| Warn | The file exists by then, and a script reads no warnings. |
| Refuse only if a similar value exists | `responsive=relevant` is like none of `Yes` and `No`. |
| **Refuse every absent value** | Chosen for the commands whose result leaves or lasts. |

That also refuses an honest `--withhold tags=clawback` before anybody has used the tag, which is what the flag is for. Quotes don't excuse an absent value,
since values with a `;` need them anyway. `search` shows its result to a person, for whom "nobody has that address" is an answer. So it refuses only when it
has a likely correction, and otherwise says that the value is absent. The console has only filters that choose, so it shows the same two doubts above the result.

Booleans are exempt, because they can't be misspelt, and "nothing is privileged yet" is common. The API is unchanged: its contract says what a filter means.

## Cost

Two more searches for each condition. The second spellings are found by `like`, which reads the attribute's dictionary, and only their documents are faceted.
Faceting all values first was simpler, but is heavy for `family`. Wall milliseconds of a whole `search` of 200,000 documents, old and new command in turn, on a busy machine (AMD EPYC, Zen 5):

| condition | 0.6.0 | now |
|---|---|---|
| `custodian=c1`, of 200 values | 30, 13, 15 | 23, 24, 27 |
| `family=F77`, of 67,000 values | 14, 14, 15 | 32, 43, 36 |

The second grows with the number of distinct values. A quoted value skips it.
