# Seeds on copies from before their first start founded a second cluster

**How it showed.** All machines were set up again from images that had been made after `cluster init`. They founded an empty cluster, answered 404 for every collection, and took writes.

**Found by** a model that checked the promises.

**Cause.** The images had `marks/may-found`, which was valid for good.

**Fix.** The file says when it was written. If it is over an hour old when the first seed starts, that seed founds only at `tideline cluster found`, as a lone one does.
An empty file, as 0.7.0 wrote it, goes by its time of modification. We weighed two other cures:

- To require the request for every founding would hang every script that sets up several seeds. Such a script would gain the command, and run it for the copies too.
- A permit could be used up outside the machines, but a cluster has nothing there. The folder of `cluster init` is not reachable from the nodes, and an archive comes later.

**Test.** `test_seeds_on_old_copies_from_before_their_first_start_found_no_second_cluster` and `seeds_with_an_old_permit_found_only_when_the_first_is_asked`.

**Cost.** A cluster that first starts over an hour after `cluster init` needs that one command, which `status` and the log name.

**What is left.** Copies that start within the hour, by their own clocks, [can't be told from the first start](bug-machines-that-all-go-back.md).
