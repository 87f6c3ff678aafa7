# A lone voter without marks took its own call for another node's

**How it showed.** In seed 4200005999 of `founding`, a lone seed at version 6 lost power between its first entries and its first mark. It then waited for good, because "node 1 takes it for a voter".
A one-node cluster of 0.8.0 that is upgraded without its `marks` would wait in the same way, until it is forced.

**Cause.** A voter without a leader tells all members who they are, itself too. A lone voter below version 7 listens for calls that show that its cluster has grown, and one without marks never goes on after such a call.

**Fix.** Its own call doesn't count if it names no other member.

**Test.** `a_lone_voter_of_version_6_without_marks_does_not_take_its_own_call_for_anothers`
