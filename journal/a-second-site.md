# A second site is a restore that never ends

A follower takes each newer backup by the batches of a restore, and answers as of the last whole one. A promotion seals the archive anew from the second site, which the first can't continue.
Keys and grants travel in one signed file, if they are asked for.

## The problem

A restored collection couldn't take later backups. It had to be dropped and restored whole, which a hold forbade, and no keys came along.

## What a follower answers between two batches

Each batch ends with a whole write, so it seemed that any prefix could be served. But a backup has already erased what its last purge names. A prefix before that purge would show a snapshot without
a document that it had, with status 200. The scopes' hash chains also come only with the seal. So the newest snapshot moves once, with the last batch.

## Keeping the first site out

| option | outcome |
|---|---|
| A file that names the site | The first site may have read it just before, and then replaces the manifest. The second could never back up again. |
| A backup from the follower | The manifest's conditional write decides, and the first site lacks the new seal's key. But a first site that kept backing up held the lock at every try, and new collections weren't covered. |
| **Both** | The file stops the first site's next backup, and the manifest settles the one under way. |

Nothing stops the first site from taking writes: the sites share only the archive. The numbers can't collide, because a follower's log has skipped to a random position, as after any restore.

## A closed follower that is opened again

Its archive may then have been rewritten by a purge, and no longer leads to the chain at which it closed. It is dropped and followed anew.

## Keys and grants

They are off by default, since filters can name clients and the manifest's folder may be given to others. Once the file exists every backup of all collections rewrites it, or a restore would revive revoked keys.

## Never going back

Seals had a snapshot, but endings had none, and only the running command remembered that of the keys. So an older copy of the archive released holds and revived grants.
Now the cluster records how new each is, and refuses an older one. Comparing contents is not enough: a hold that came and went between two looks leaves them equal.

That was first checked only when a copy was begun. Two followers, or one whose request was held up, could then make a key after a newer copy had looked for it to revoke it.
The simulation's `matters` shows that. Each step of a copy now names its snapshot, and the log refuses it once a later copy has begun.

A hold on a matter in a separate archive had the same cause. Having each backup write to that archive too would fail whenever it is offline, and following the pointer in a restore would read an archive
that nobody named. So the restoring cluster keeps the newest holds that it was told of, and places them when the matter arrives.

That left the separate archive itself without later holds, and no archive had them if the regular one had never held the matter. Now the log records when a closed matter's holds change, until a command says that
its archive has them. Only meanwhile does a backup open that archive, so one that is offline fails a backup only when a hold is at stake.

A closed matter gets no new seal after a rotation. Its ending is signed anew, and vouches for the seal only if the log has that backup's digest: the chain alone would bless a thief's settings and signers.

## A promotion in the middle of a backup

At first a part of a backup could not be promoted, so a follower read the new files once more before it took any. That did nothing for an archive that is lost in the middle.

| option | outcome |
|---|---|
| Keep the new files beside the command until they are in | It needs a disk as large as the backup, puts documents where no purge looks, and fails if the command dies too. |
| Store every batch on the replicas before the first commit | Parts expire, and only the command knows their order. |
| Go back to the last whole backup | No replica can take writes back, and a purge that has arrived has erased older ones. |
| **Cut the backup short** | Chosen. Each batch ends with a whole write of the first site, so what has arrived is a true history. |

Three things came only with the last batch. The purges that explain erased content: the shards list the ids that lack one, and one more write purges those, under a number of the second site.
The idempotency keys: a backup of several batches now sends them first, which reads its heads once more, and the promotion forgets those of lost writes. The scopes' hash chains: they are given up,
and the leader mends them from the history with the same secret, as it does after a lack of room. A first backup is not cut short, since that site has never answered.

## Not built

A follower doesn't split, since a batch is cut only for the shards that serve.
