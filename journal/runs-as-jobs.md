# A backup's runs are jobs with a lease

A node writes each run of a backup as a *job*, which may outlast any number of requests. The command asks after it every two seconds, and the node stops a job that nobody has asked after for ten.
A backup that has something to erase, and may have been preceded by such jobs, waits that long before it clears the archive.

## The problem

A recorded fault run ended with a backup that never finished. Its draft had a gap for the partition 1-0, which 54 shards now held. With the tests' small pages, joining them took about 88 s.
A call between nodes was given up after 91 s, and the next try began anew. A slow store would do the same: a run of 32 MiB needs 370 KB/s to fit, and a node writes up to 16 at once.

The same record had a file that was written two minutes after the last command had been killed, since a call's handler outlives its caller. **That could bring purged content back,** and a test now shows it:

1. A node reads a document and begins to upload its run. The command is killed.
2. The document is purged, and the next backup ends without a warning.
3. The upload ends. The archive has the text again, in an unlisted file, until yet another backup.

It couldn't change a listed file, because a name has the digest of its content.

## The options

| option | what speaks against it |
|---|---|
| A longer limit | The client's is 120 s, and some store is slower than any limit. |
| End a run after 30 s of reading | It doesn't bound the upload, and a run can't end within a write. |
| The node looks for the draft after its put too, and deletes its files if that is gone | The next backup may have written and listed the same name. It trades a leak for a loss. |
| Upload under another name, look, and copy | It has no race. But a bucket with versions or Object Lock would keep every byte twice. |
| **A job with a lease** | Chosen. It rests on time, and a backup that erases takes at least 12 s after one that was killed. |

A put into a folder is now two steps, so a job that is stopped during a slow write never renames its file. A node whose mount hangs would keep its job for ever, so storing has the limit of an upload to S3.

The gaps of a shard that has been split are also divided among its children, so each is read from one replica, and all at once. An old run that is copied again thus becomes several small ones.

## What is left

A store that has received all of an upload may make it visible later, and a rename that hangs in the kernel may still happen. The next backup deletes such a file.

## Uploads that share a slow link

With many puts at once, one of them may have no room to send for 30 s. The HTTP library has the kernel end such a connection, and `object_store` has no option for that.
So uploads now have a client of our own. A dead link is then noticed by TCP's retransmissions or by the upload's own limit, which is later than before.
The limit of a minute and 4 KiB a second is for each upload, so once one has run out of time, [they go one at a time](bugs/archives-and-purges/bug-uploads-starve-each-other.md).
