# Large fetches leave the async threads

The shards' answers to a round are now decoded in turns of the scheduler once they exceed 128 KB. That took two fifths off the time for which the top 10,000
with texts occupies its coordinator's async threads. Its whole cost fell by only about a tenth.

## The problem

Such a search cost its coordinator 159 ms on a Xeon, two thirds of it on the threads that carry every other search's frames.

## What changed

- Answers are decoded a megabyte at a time, off those threads, and each page's size is summed while it is in the cache (57e2cc8f).
- Documents are put in their places by position, and no longer through a tree of their ids.
- JSON copies each stretch of a text that needs no escape, and writes the attributes without building a second map. That went in with 02706501.

One node of 64 was asked 20 times for 10,000 documents with texts and attributes, which is 12 MB. The machine was a very busy AMD EPYC (Zen 5), and only the old program had LTO. The hits were the same.

| CPU of the coordinator, ms | c7f73982 | 36ffa0fe |
|---|---|---|
| async threads | 48, 55, 43 | 30, 30, 27 |
| short turns, which now decode | 2, 2, 2 | 21, 20, 19 |
| writing the JSON | 28, 35, 28 | 25, 24, 23 |
| in all | 79, 91, 73 | 75, 74, 69 |

## What is left

Copying 12 MB takes a millisecond or two, so this is far from its roofline. The async threads still take in the bytes through TLS and gRPC, copy each answer out of its frame, and
send the reply. The rest is a document with a tree of attributes for each hit, which is built only to be written out again. Shards could send finished JSON instead, but highlights and
the other users of a fetch need documents, so that would be a second kind of fetch.
