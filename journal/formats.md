# Formats that can change

Everything that nodes store or send is now MessagePack, with each field and variant tagged by its name. What version 0.1 wrote is
read through frozen copies of its types, and converted by name. The log holds a version for the cluster, which rises when a new
feature is first used and every node supports it.

[docs/explanation/formats.md](../docs/explanation/formats.md) says how to work with it.

## The problem

Postcard wrote the live structs by position. One new field in `Schema` would have broken messages, the log and its snapshots together,
and seven changes that were under way each needed such a field. The log already had two commands that existed only because their
successors could not be given a flag.

## The encoding

Each candidate encoded and decoded the real types. The figures are the best of 30 runs of 300, on one core of a busy 32-core Xeon. The prost
row includes the conversion to and from mirror types, which were written for that one frame. Every row packs vectors and digests as bytes.

| a shard's last frame, with 3 hits | bytes | encode, ns | decode, ns | with 100 hits: bytes | encode and decode, ns |
|---|---|---|---|---|---|
| postcard, as before | 159 | 292 | 270 | 1,905 | 5,850 |
| prost, with mirror types | 188 | 366 | 624 | 2,225 | 12,060 |
| MessagePack by position | 193 | 455 | 624 | 2,038 | 10,200 |
| **MessagePack by name** | 357 | 277 | 886 | 3,075 | 9,000 |
| postbag by position | 183 | 1,041 | 2,940 | 2,123 | 34,320 |
| postbag by name | 366 | 3,042 | 7,059 | 3,179 | 74,100 |

MessagePack by name encodes faster than by position here only because its buffer begins at 256 bytes.

- **Prost** costs about the same CPU and half the bytes. But each of some 90 types needs a mirror and two conversions, so a new
  field is four edits, and every nested message becomes an `Option` to unwrap.
- **Postbag** is postcard with tags, and looked like the natural choice. It allocates for every struct and every float.
- **Postcard with a version for each field**, as Kafka's protocol has, costs nothing at run time. It was not built. Every sender would have to know the
  cluster's version to encode anything, and a field whose mark was forgotten would shift all that follow it.
- **MessagePack by name** costs 0.6 µs more for that frame, where asking a shard costs about 45 µs in all. A new field is one line.

The names are most of a small frame, so `RankKey` and `AttemptId` were then made tuples. They are closed types, and in nearly every frame.
A document's record stays in postcard, since tags would be paid for each document, and merges copy records unread.

## Old data

The frozen types have no conversion code. A value of format 1 is decoded by postcard, encoded with tags, and decoded again as today's type.
So whoever adds a field never touches them. That takes three passes, and is paid until a file is rewritten. A segment's ids and digests,
which are most of its rows, are moved instead.

Format 1 had no version in front of a part or a log frame. The new prefix is a varint that postcard never writes and refuses to read as a
length. Our first idea, the two bytes `80 00`, would have been shorter and a disaster: the old program reads them as a list of no records, so
a voter that went back to it would have taken its log for empty.

## The cluster's version

The danger of tags is that an old node skips what it doesn't know, and answers as if a filter had not been there. Only the sender can
prevent that, so the sender asks. The rules of the ledger can't, because an old voter could not even decode the command.

We first meant the leader to raise the version as soon as the last node was upgraded. Raising it on first use needs no background task, and
leaves the way back open for longer.

## What went wrong

- A check at run time that no old field is dropped in the conversion (`serde_ignored`) could not handle maps keyed by a digest, and kept the first
  real snapshot from opening. A test now converts a log with every command and back, and compares the bytes.
- The first fixture had no API keys, so nothing covered the digest of a key's filter, which is part of stored idempotency keys. There is a second.
- A test of damaged journals assumed that a frame is under 88 bytes.

## Later

[The first rolling upgrade](rolling-upgrades.md) put two real programs in one cluster, and found a hole in the handshake.
