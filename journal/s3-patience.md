# Backups on a busy, slow or strict S3 store

A request to S3 is repeated for two minutes, and an upload gets time by its size. If the put of the manifest seems to fail, the backup reads the manifest back before it believes that.
Checksums, plain HTTP and prefixes beyond ASCII work without a setting.

## The problem

Archives used the defaults of the library `object_store`, which suit small requests to a healthy store. Trials against a stand-in and against SeaweedFS showed six faults.

| fault | cause | cure |
|---|---|---|
| A backup gave up after seconds of 503 | Ten retries, from 100 ms | Two minutes, with pauses of up to 5 s |
| No backup ended over a slow link | 30 s for any request | See below |
| After a lost answer, the purged text stayed | The repeated put failed its own condition, and the backup blamed a rival before it had deleted anything | Read the manifest back, and compare its bytes |
| `Müller` became `M%C3%BCller` | `Path::from` escapes | `Path::parse` |
| Object Lock refused every put | No checksum | SHA-256, unless `AWS_CHECKSUM_ALGORITHM=none` |
| `http://` failed with "builder error" | `AWS_ALLOW_HTTP` was unset | It defaults to whether the endpoint says `http://` |

## Timeouts

| option | verdict |
|---|---|
| The library's read timeout | Right for downloads. But its clock runs from the start of the request until the answer's first byte, so it cuts an upload off just the same. |
| None for uploads | TCP notices a dead link within a minute, but a proxy that takes the request and never answers would hang a backup for good. |
| Watch the body being read | The kernel's buffers take megabytes at once, which is minutes on a slow link. |
| Multipart uploads | A part has at least 5 MiB, and most files have under 8. |
| **A minute, and a second for each 4 KiB** | Chosen. A silent store holds a manifest for about a minute, and a file of 8 MiB for 35. |

That needs two HTTP clients, behind the library's own hook for them. The same hook makes every lost connection worth another try. The library repeats a conditional put or a deletion only if it
thinks that nothing was sent, and both are safe to repeat here. Its two minutes run from the first try, so an upload that fails late gets one more round.

## Wrong guesses

- Raising the limits made a mistyped endpoint hang for two minutes. An address that has never answered now gets five tries.
- I took the library's backoff to be exponential. It draws each pause between 100 ms and twice the last, and so hardly grows: 100 s of refusals took 157 requests. The factor is now 4.
- Mending the prefix alone would have hidden every existing archive under such a prefix, and no purge would have reached it again. So the escaped prefix is used if only it holds an archive.
  A policy may forbid looking there, and 403 counts as empty.

## Tried

On SeaweedFS 4.18, without TLS: backup, purge, backup, `verify` and restore, under the prefix `Müller v. 山田/50% [a]#1+b` and in a bucket with a default retention, and an archive that 0.6.0 had made under `Jörg`.
A backup outlasted 100 s of 503 on a stand-in. Amazon's own S3 was not tried.

A bucket with versions keeps what a purge has erased, and under Object Lock nobody can delete that. The backup says so when it replaces a file there.
