# One Python client, blocking and asynchronous

Every call is written once, as a coroutine that waits only through a small interface. The asynchronous client waits through aiohttp. The blocking client's waits never suspend, so it
runs the same coroutine to its end without an event loop.

## The problem

A web application got 470 searches a second through `to_thread`, where plain aiohttp made 2,400. Each user needed a client of her own, which took 43 ms to make.

| way to share the code | what is wrong with it |
|---|---|
| Generate the blocking client from the other | There are two copies to read, and a step to forget. |
| An event loop in a thread, behind the blocking client | Every call changes threads twice, and forks need more care. |
| Generators that yield requests | Both clients need a wrapper for each call. |
| **Coroutines, stepped once** | Chosen. The blocking form of a call is one line, and keeps its types. |

We took aiohttp because the trial had measured it, and didn't time httpx's asynchronous client. The user is a view, `as_user`, and no argument, so that no call can lack it.

## Figures

`benchmarks/clients.py`, with the node and the client on the same four cores of a very busy AMD EPYC (Zen 5; load average 80 to 105). The new program had no LTO. Old and new did not alternate.

With 64 tasks and a user each, `AsyncClient` made 1,540 to 2,240 searches a second in six runs, and plain aiohttp 2,100 to 3,340 in turn with it.

| seconds to load 100,000 rows of 768 dimensions | 0.6.0, one run | now, three runs |
|---|---|---|
| `import` with `.npy` | 4.6 | 5.8, 6.1, 6.0 |
| `import` of Parquet | 12.4 | 6.4, 7.8, 6.3 |
| `upload` with NumPy | 11.6 | 5.6, 5.7, 5.3 |
| `upload` of Arrow | 18.0 | 5.9, 5.6, 5.5 |

The node took 11 to 12 s of CPU in every run, so four cores allow 3 s at best. Why `.npy` is slower than in 0.6.0 was not isolated from the machine's load. The changes:

- Parquet's vectors are read as a column, and Arrow's stay arrays. Both had made an object of each component.
- `upload` has four batches in flight, unless they share an id. The first goes alone, so that a wrong column writes nothing.
- Vectors are put into the JSON after it has been encoded. That alone took the encoding from 2.0 s of CPU to 0.6. orjson would be another dependency, and writes NaN as `null`.

A release build then ran on four cores of its own, of an AMD EPYC (Zen 3 or 4) whose other cores ran `benchmarks/split.py`. The vectors were random and the node's folder was in memory, so these don't compare with the table above.

| seconds to load 100,000 rows | three runs | median, beside `.npy` |
|---|---|---|
| `import` with `.npy` | 4.4, 6.0, 6.5 | 1 |
| `import` of Parquet | 4.9, 6.2, 6.4 | 1.04 |
| `upload` with NumPy | 8.0, 5.2, 4.7 | 0.87 |
| `upload` of Arrow | 5.9, 5.8, 5.3 | 0.96 |

The medians meet the target of 1.2, though both uploads of the first turn did not. `AsyncClient` made 3,257, 2,569 and 2,737 searches a second there, and plain aiohttp 3,283, 3,894 and 3,545.
