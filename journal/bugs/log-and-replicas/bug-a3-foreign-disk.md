# A3: A disk of an earlier cluster erased a new one

**How it showed.** One voter came back on a disk of an earlier cluster. Its log had higher terms, so the healthy voters took
it for theirs.

**Cause.** Nothing on a disk or in a report said whose it was.

**Fix.** The first reign names the cluster. `data/identity` and `marks/seen` hold that name and the node's id, and a node
whose folders disagree takes no part. Reports and commands of another cluster are ignored. A log without a name is refused
if it is beyond the mark, and otherwise set aside. A hash of the authority's certificate would have needed no command, but
would tie the data to certificates that may have to be replaced.

**Tests.** `a_disk_of_another_cluster_is_refused_by_name_and_harms_no_other_node`,
`the_disk_of_another_node_is_refused_by_name`, `damaged_marks_and_identities_heal`.

**Cost.** The name needs version 4.
