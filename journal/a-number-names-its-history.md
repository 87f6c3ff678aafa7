# A number names its history

## The problem

Three known issues of 0.8.0 had one cause: a position in the log was a bare number, and two histories can have the same one.

- One node had 32 documents at position 50, and was then put back from a copy. A search with `Tideline-Position: 50` got status 200 and 2 documents,
  and a write got a used number. The clients then adopted the lower position.
- A force or a restore skipped to the time of day. With a clock that was behind that of a lost skip, the log walked into the lost numbers.
- A seal from before version 4 doesn't list the snapshots that an earlier restore lost, so those were answered with other hits.

## Can any system notice that all its machines went back?

No. Copy all machines at noon. In one run they lose power at that moment. In the other they acknowledge a write, and then start from the copies, while each node that joined since
is away. Every node reads the same disks, clocks and messages in both, so it acts alike, and in the first run it must serve. We looked for a hole in that:

| idea | why it fails |
|---|---|
| Never serve after a power cut without an operator | It is a different product, and the operator who restored the copies would confirm. |
| A clock | The outage can be as long as the lost stretch. |
| A counter that can't go back, in a TPM or an object store | That is a machine which didn't go back. A node of the roll that is never put back does the same today. |

So the argument stands, for a client that has seen nothing. But the runs do differ in one input: what a client that saw the write sends.
[An earlier entry](bugs/log-and-replicas/bug-machines-that-all-go-back.md) dismissed that, because no client has a number for a hold. Since then every answer has had a position.

## The header

| option | outcome |
|---|---|
| Refuse a bare number that is ahead of the log | Kept for bare numbers. It stops working once the log has passed the number, and takes a new cluster at the same address for a rollback. |
| A second header for the history | A program that repeats `Tideline-Position`, as the manual says, would get only the bare check. |
| The cluster, lineage and leader epoch in the header | It shows a confined key each election. |
| **The position and two digests** | Chosen. One names the cluster, plus the lineage, and the other the leader epoch together with the position. |

- It stays bare until version 7, because a node of 0.8.0 takes anything else for an undated request.
- A refusal repeats the request's header. So a program that only repeats the last answer's never adopts a lower place.
- A place that the node's own state has costs two short hashes. Otherwise the node reads the log first. A search reads it anyway, so it is checked afterwards and pays no second round trip.
- A place raises no alarm, since anyone with a key can make one up. A signed receipt could, but a node's stolen key would then stop the cluster, so that is not built.
- The command line saves its place by address, and not by cluster. By cluster, a staging copy at another address would be refused for the writes of production.

## The skip

The plan was a random history id in each answer, which a request for a later snapshot would have to repeat. That breaks every program that pages by `snapshot` after a force or a restore,
and adds a field to each request, receipt and seal. Drawing the *number* does the same with no field: its leading digits are the id.

The price is fewer bits. A draw has a range of about 10^14, so two histories of 10^8 commands that were drawn from one state overlap about twice in a million times. The clock had no such risk while it was right, and a sure overlap when it was a little behind.
It takes the loss of a history that itself began with a skip. A draw still surely passes a plain history, a skip of 0.8.0, and each lost force whose lineage the voters know.

The other price is order: the later of two restores from one archive may get the lower numbers. Can a clock and a draw together keep both? Safety at equal clocks needs a spread R far above a history's length. Order between skips two seconds apart needs
the numbers to rise by R in that time. A century then leaves R below 6 million within 2^53. So one must go, and nothing but two tests relied on the order. A number far beyond the log gets the same refusal as a skipped one.

Each draw takes at most an eighth of the room below 2^50, which every release accepts in an archive. A restore draws nothing if the log has drawn already and is past the archive, so 5,000 restores take one draw.
After about a hundred draws in one line of descent the range has shrunk to 7 × 10^10. From about there on an archive may be beyond the room, and its restore then skips only past its own numbers.

## Old seals

A search at a restored number up to `vague_through` asks the shards for the last write up to it, and is refused unless that is the number itself. Answers give out only such numbers, unless a request names another, or a write changed nothing.
A rerun is exempt, since its receipt has the chain. The field is signed in later seals, or one more backup would launder the archive.

Refusing those numbers in *every* restored history would need no field, and would also cover what 0.3.0 to 0.8.0 have restored and sealed anew. But it breaks each program that searches just before a write, to mend a case that needs a restore under 0.2.0 or earlier.
Listing the gaps in `lost` would take a range for each write.

## Bounds on `_written`

Drawn numbers have no order between histories, so a search for what was written since a lost number could miss later writes. `ad670a10` refused every lower bound that the cluster
had skipped, and the simulation's `passages` then failed for seeds 0, 14 and 18. The simulation was right. Its bounds are below 400, and a plain number that was skipped lies below
every later write, so it divides them rightly. Only a lost number in the range of the draws can lie above a later write. So only that is refused, as either end of a range, and the simulation is unchanged.

The first cure had also missed upper bounds, batches, a term report's `filter`, and a restored collection's writes below the bound. Reading a lost bound as the point where the histories parted
would need no refusal, but a cluster doesn't know where a history that it never saw has parted from its own.

## Places that a leader can't check

A place from before the 1,024 leader epochs that are kept used to be believed. It is now refused, at the price of a false alarm for a client that was away for so long.

A leader that is resumed from a copy of its memory goes on in the same leader epoch, and gives the lost positions out again. These cures were first worked through on paper:

| idea | why it fails |
|---|---|
| A running hash of the commands in each place | A node must then know the hash at every position that a client may hold. A window ends, and refusing older places would refuse any client that pauses on a busy cluster. |
| A Merkle tree, whose peaks the client holds | The proof that one tree extends another needs inner nodes that neither side keeps. |
| A new leader epoch every few seconds | The epoch in which the copy was made stays shared, and the 1,024 would last an hour. |
| A new epoch when the time of day jumps | The clock is resumed with the memory, and is put right only later, if at all. |

Keeping 8 bytes for every command for good, on every node, would cure it. That is a new store with its own recovery.

A second attempt looked for a cure with a state of fixed size, and found why there is none. The memory can be copied between any two commands, and the two histories then differ only in what comes after.
So a node must tell, for each position that a client may hold, the command that it had there from any other. The client's place is fixed when it is given out, and can't carry a proof against a state that didn't exist yet.
Accumulators don't escape this: their proofs must be renewed as they grow, by someone who keeps the elements. What is left is to shrink the window or to reuse a store that grows anyway:

| idea | why it fails |
|---|---|
| Hashes that are kept ever more sparsely, with the client holding one for each spacing | A history that parted after the last kept position below the client's is missed, and the client's own write lies just there. |
| A random number every 100 ms, for which answers wait | It is still a store that grows for good, by 7 MB a day, and every write pays 50 ms. |
| The idempotency keys, which voters keep for each write | They end after a day, and holds and revocations have none. |
| The collections' hash chains, which shards keep for good | A place would name another matter's write, whose shards may be closed or dropped. Holds have none either. |
| The hypervisor's generation id | It would do, but only some hypervisors give one, and we have no machine on which to test it. |

A receipt has its collection's chain, so a rerun does notice this case.

### The trail

The third attempt built the first row of that table, because its miss can be put a number on. Each ticket has a digest of its command, and the cluster state keeps a running hash of them: 16 bits after each of the last 1,024 commands,
and after every 16th, 256th and 4,096th of as many again. A place has the latest value of each level. So a client is refused until the log has gone on for about 1,000 commands beyond its place, or for 60 times as many as it saw of the lost stretch, up to four million.
Before, it was served as soon as the log had reached its position. The state grows by at most about 50 KB, and the header by one word.

| choice | why |
|---|---|
| The sender works the digest out | Each node could hash the command itself. But a later program may encode it with one more field, and the nodes of a rolling upgrade would then refuse each other's places. |
| A digest of the content, and no random number | A resumed process may repeat its random numbers. Two histories with the same commands are the same history. |
| The word is masked by the leader epoch | A confined key could otherwise test a guess at another's command. |
| A level that has forgotten a position accepts any value | Refusing would turn away every client that has paused for 1,000 commands. |
| Four levels, and no plain window | A window of 65,536 commands takes five times the room, and a busy cluster passes it in minutes however much was lost. |

What is open is the client that saw few lost commands and stays away for long. By the argument above, only a store that grows with every command can close that. Where one level decides, it also misses by chance, once in 65,536 times.

The first build refused true places after 0.8.0 had been started on a node by mistake. That release rewrites its journal at a start, before it meets the version, and so dropped the digests. It would have dropped any other
field of version 7 in a command that it knows. A ticket with a digest now has a shape that 0.8.0 can't decode, so it refuses the journal and changes no file.
