# A dated request that waited in the network undid a purge

**Found by** a model that tested the core.

**How it showed.** A gateway delivered `tideline purge` late, after the user had repeated it and written a redacted version. That version was erased. A late write brought purged text back in the same way.

**Cause.** Against purges, the client's position could only make a request younger. It may be too old for the log to tell ids apart, and then any purge in the shard would have refused the request.

**Fix.** The coordinator looks into the window of recent ids. If that has a purge of one of the request's ids after its position, the request is refused as late, and a client that still waits sends it again.
The key's permission for the documents is checked first, so that a reviewer learns of no hidden purge.

A model that tested this found that simultaneous purges of one id used up their resends. The command now pauses and goes on: see `test_simultaneous_purges_of_one_id_all_succeed`.

**Tests.** `test_dated_requests_that_waited_in_the_network_undo_no_purge` and `test_an_old_position_tells_a_reviewer_of_no_purge`.

**Cost.** A client that hasn't heard of a purge sends a write of that id twice. A confined key that may write an id can find out when it was purged, for as long as the window has that: `test_an_old_position_tells_a_confined_writer_of_no_purge` is expected to fail.

**What is left.** The window forgets a purge after 10 to 20 minutes, or when it is full. There is none before cluster version 5. `test_a_dated_write_undoes_no_purge_behind_a_million_changes` is expected to fail.
