# Purges

A purge is a write like any other, which replicas apply at once and then erase from their files in the background. The
hash chain keeps a digest of the erased content, so it still verifies. A receipt from before the purge is rerun with its
own signed statistics, and is served only if the answer is the same.

A clawed-back document must leave every disk, while hash chains still verify and no rerun gives other hits.

## A purge is a change

We could have kept a list of purged ids in the ledger, for replicas to reconcile against. It would grow for
ever, and archives would need a second channel. Instead `Change::Purge` takes the write path. Ordering,
replicas that were down, old disks, copies, backups and restores then need nothing new, and the purge is itself
in the hash chain.

Views withhold the versions once the purge is applied, and files are rewritten in the background. Rewriting
first would be simpler, but all three replicas would stop applying writes together, for as long as 2 GB take.
A replica reports the purge as durable only after the rewrite, which gave `erasing` with no new message.

## A hole in the first digest

An upsert's digest was one hash of its id and content. With the content gone, nothing tied the digest to the id,
so a forger could drop any document from an archive and relabel its digest with an id that really was purged.
Found on paper. The digest now has two levels, and a test plays that forger.

## Which reruns survive

The purged document counted in N, T and df, so leaving it out moves every text score.

| option | |
|---|---|
| Refuse every snapshot that showed it | Safe, but one clawback spoils years of receipts. Plain searches do this. |
| Keep its length and terms | Those are its content. |
| **Score the rest with the receipt's signed statistics, and compare digests** | Chosen for reruns. |

The last can't give other hits, since only the receipt's own answer is ever served. It takes a separate path
without cutoffs (`search/src/past.rs`), because the proof demands that the shards' statistics add up, and we
did not want a switch that turns that off.

## The log of parts

The content is also in parts: committed ones that are kept for stragglers, dead ones in a file that a live one
pins, and those of failed or repeated writes, which wait 50,000 positions. In turn:

- The ledger trims up to a purge once a majority has it. A replica that is down or copying must then copy.
- Nodes then rewrite every file that has dead bytes.
- A purge makes the log's positions skip past its own expiry, so all older uncommitted parts expire by the rule
  that was already there. Writes in flight are stored once more.

## The simulation was blind at first

With purges added, 400 seeds passed. So did 150 seeds with each of four planted bugs. With small thresholds the
files of parts died by themselves before a run ended, and searches came too long after the purge. Now a repeated
write pins the file, and a search follows at once. 1,000 seeds pass, and of the planted bugs:

| planted | caught |
|---|---|
| A search of an old snapshot doesn't wait for the replica to apply the purge | 14 of 150 seeds |
| No rewrite of files of parts | yes, at seeds 46 and 58, before we stopped the run |
| No skip of positions | yes, at seed 119, before we stopped the run |
| No second rewrite for a part that arrives late | no; a unit test covers it |
