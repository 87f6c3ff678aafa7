# Receipts of a key with a filter

A receipt now states the statistics behind its text scores for every key, so it survives a purge in another matter.
A key with a filter is told how many documents hold a word only if a document that it can see holds it too.
The shards find that out during the round that sums the statistics, so a search across nodes sends no more messages.

## The problem

A purged document counted in the number of documents, of tokens, and of each word's holders. A rerun after a purge
therefore takes those numbers from the receipt. Keys with a filter got receipts without them, because the numbers would
let a key ask whether any word at all occurs in the other matters. So one purge anywhere in the collection ended every
text receipt of every such key, and those are the keys that reviewers use.

## The options

| option | |
|---|---|
| State all the statistics | It tells a key that only reads of words that it can't see. Its scores don't. |
| Encrypt them in the receipt | It costs a search nothing. But the secret would have to be in the log, in every archive and in restores, and an old archive could verify no receipt made under a newer secret. |
| State the numbers for the words of the hits | Not enough. A word that only lower candidates hold still decides that they are lower, and `after` and rank fusion depend on documents that aren't returned. The coordinator doesn't know the hits' words either. |
| **State the numbers for the words that any document within the key's filter holds** | Chosen. |

The chosen rule is exactly what `docs/guides/access.md` already said that scores reveal. It is also enough: every candidate
passes the key's filter, so no candidate holds a withheld word, and its weight is in no score. A word that occurs nowhere
and one that occurs only beyond the filter both show as `null`.

The first form of this rule always stated the numbers of documents and tokens. With scopes that was a leak: a key confined to one
matter could name any other as its `scope`, get no hits, and read that matter's size in the receipt. So when every word is withheld,
those two are as well. No score depends on them then.

Each shard evaluates the key's filter on its segments and looks for one holder of each word, stopping at the first. On a
node that holds every shard, such a search now has a round of statistics that it used to skip. Other keys' searches are unchanged.

The receipt's version stays 1. Every earlier receipt has the same signed bytes and the same meaning.

## Naming the snapshots that a purge takes

An erased version keeps its id and number, so the snapshots that showed it can be listed before the purge or after it.
The command asks afterwards when it really purges: a list made before could miss a version that is written in between.
