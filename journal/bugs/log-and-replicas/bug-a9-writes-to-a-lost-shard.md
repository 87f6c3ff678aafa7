# A9: Writes to a lost shard were acknowledged

**How it showed.** A node reported a replica as `lost`, and went on answering writes to it with 200. They could never be
read, and went with the runbook's cure.

**Cause.** Storing a part never looked at whether the replica could apply it.

**Fix.** A replica that has found its shard lost refuses parts with `corrupt_data`, until it serves or has found a copy. That
holds while a peer is out of reach too. A write that was acknowledged earlier, and is repeated under its key, still gets its
number. Between a node's start and its verdict, writes are still taken: nobody knows of the loss then.

**Tests.** `a_shard_that_all_replicas_have_lost_takes_no_writes_but_answers_a_repeated_one`, and
`a_lost_shard_takes_no_writes_and_comes_back_when_its_file_can_be_read_again`.

**Cost.** Such writes, and purges, are refused even if the missing disk would have come back a minute later.
