# HTTP/2 on the public port

The port speaks HTTP/2 beside HTTP/1.1, with TLS and without, and the Rust client uses it wherever it is answered. A connection
gets 16 streams until it has shown a key, and is closed if it leaves any one answer untaken for 100 s. The Python client uses
HTTP/2 only if asked, on an event loop of its own.

## The problem

With HTTP/1.1 each search in flight needs a connection. When a node stalls, its clients open thousands, and over HTTPS
[the handshakes take the cores](the-door.md) that it needs to recover. HTTP/2 removes that, but also removes the bounds that one request for
each connection gave for free: 8,192 connections meant 8,192 requests, and a client that took no answer blocked its socket, where a timeout saw it.

## Bounds

- **Streams.** One low limit for all would make a proxy or a load generator queue requests on its own side, where no scheduler sees
  them. So the advertised limit is 4,096, and the low one holds only until a request on the connection has had a valid key.
  Strangers don't draw on the node's 16,384, so they can't crowd out connections that are already in use.
- **A refusal is a reset,** `REFUSED_STREAM`, and not a 429. A client can keep its window shut, and the node would then hold every refusal.
- **Untaken answers.** A client can shut one stream's window and keep the connection busy with others, so a timeout on the socket sees nothing. hyper
  has no timeout for a stream, and its task ends while the last chunk is still in the library's buffer. So the bytes of an answer are a type of ours
  that notes each time that some are written, and holds the stream's place until it is dropped. Nothing is copied.
- **Windows.** A stream has 256 KiB and its connection 64 MiB. With the usual 1 MiB for both, one write whose body isn't being read yet would stop every
  search behind it. The price is that one upload moves 256 KiB for each round trip, which is 5 MB/s at 50 ms.

## Choosing without TLS

Starting with HTTP/2 at once would have broken the client against proxies and older nodes. It sends HTTP/1.1 until one probe in the background has been
answered in HTTP/2, so no request waits for the choice.

## Figures

Ten nodes and the load generator on twelve cores of a quiet AMD EPYC, without TLS, with 20,000 small documents and the default mix. Three runs of 2.5 s each.

| | HTTP/1.1 | HTTP/2 |
|---|---|---|
| at 2,000 a second: median, ms | 8.4 to 10.1 | 8.8 to 9.5 |
| p99, ms | 24 to 30 | 25 to 26 |
| CPU of all nodes for a search, ms | 3.61 to 3.79 | 3.54 to 3.64 |
| searches a second with 256 in flight | 6,180 to 6,470 | 5,820 to 6,630 |

So it costs nothing in steady use. It was built for bursts.

## What went wrong

httpx's synchronous client broke its HTTP/2 connection in the first test with sixteen threads. The same test passes with its asynchronous client, so
requests now run on one event loop in a background thread. That takes 3.1 to 3.2 ms of the client's CPU for a small search, against 2.5 to 2.6 with HTTP/1.1, which
therefore stays the default there.

## One connection can hide a queue

A quarter past its highest rate, [the default benchmark](baseline.md) served only half of that rate in time. We offered its three nodes a fixed 15,500 searches a second for 10 s, on a quiet machine of
32 cores, and subtracted each answer's phases from its latency. The first two rows ran in turn, and so did the last two. No answers were checked.

| | served in time, a second | mean ms outside all of the node's phases |
|---|---|---|
| 005fbfd, which has only HTTP/1.1 | 10,547, 9,763, 9,370 | |
| 3b5b829, HTTP/2 | 8,377, 4,057, 8,046 | 50 to 1,040, by the second |
| 3b5b829, HTTP/2 again | 4,517, 5,445, 6,179 | 701, 564, 610 |
| 3b5b829, with `--http1` | 10,589, 10,163, 9,262 | 22, 16, 13 |

**So the protocol is the cause, and not admission,** which we had suspected. Over HTTP/1.1 the new program serves what the old one does, though 1,200 to 2,800 of its searches got no answer within 3 s, and none of the old one's.

The generator has one HTTP/2 connection to each node, with 5,000 requests a second on it. One task at each end moves all of a connection's frames, and on a busy machine it competes with thousands of other tasks. So requests
or answers wait in the connection, where no clock of the node runs. We did not find out at which end, and no thread was full. [It was mended later](bugs/memory-and-time/bug-e23-overload-in-one-connection.md).
