# A backup is taken whole, by one path

A restore, an opening, a follower and a promotion now differ only in the step that makes a backup the collection's goal. One function then gives it the ending's holds, the idempotency keys and the writes,
or closes it (`archive/src/take.rs`). Keys and grants take rights away at once, and give filtered ones only when the documents have caught up.

## The problem

Each path of 0.9.0 copied another subset. An opening sent no keys, a follower skipped some, and four functions merged holds in three ways.

## Options

| option | outcome |
|---|---|
| One new command of the log for all paths | The old rules must stay to replay old logs, and the old commands to follow through an upgrade, so it would have been a fifth path. |
| **One function in the command, and one new rule for holds** | Chosen. `test_every_path_ends_with_what_the_first_site_had` sends random histories down five paths, and compares every snapshot, the history, the holds and each resend. |

A restore releases only the holds that came with the seal, only before it has documents, and only on the word of a key in use. Otherwise it adds and widens.

## When a filter may arrive

A filter hides only the marks that a site has, so a key must not get there before the writes that preceded it.

| option | outcome |
|---|---|
| Wait until every follower has reached the copy's position | The copy is rewritten during a backup, so on a busy site it is always ahead, and no key would ever arrive. A copy of 0.9.0 is always ahead too. |
| Let each key carry its position, and refuse its reads at a follower that is behind | Exact, but it adds a look at the followers to every request, and does nothing for a restore. |
| Two files, one for revocations and one from before the seals | Needs no state, but two records can't be replaced as one. |
| **The copy names what is newer than the last whole backup, and the command says whether a follower lags** | Chosen. Keys without a filter or scopes never wait. |

A wrong guess was that comparing a grant's value with the last one taken would keep later local changes. After going back twice, a site can meet the same value as news. So the first site's position of the change counts too.
