# The command line used connections that a crowded node was closing

**How it showed.** A node that is short of room closes a connection after 7 idle seconds, and the Rust client kept one for 90. A change that met the closing would end as `outcome_unknown`. We didn't stage that race.

**Found by.** A model that read the journal.

**Cause.** The client had its library's default.

**Fix.** It keeps an idle connection for 5 s, as the Python client does.

**Test.** `a_connection_is_not_used_once_a_crowded_node_may_be_closing_it`.

**Cost.** A request that comes over 5 s after the last opens a new connection.
