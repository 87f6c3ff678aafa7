# C6: a restored archive's keys were trusted for every collection

**How it showed.** A firm restored the other side's archive. The other side then made up a collection of another name, with a
receipt and a backup, and `verify --signers` with the firm's own list said VERIFIED.

**Cause.** `GET /v1/signers` listed the keys of every restored archive without saying where they came from, and `verify` kept
only the keys from that list. A rerun had always checked the collection.

**Fix.** Each such key now lists the archives that it came with: the collection, its last write and its hash chain.
`SignerList::check_seal` trusts the key only for that collection, and refuses a seal of any later write, which was the
neighbouring forgery. The collection is named by a digest, since the list is given to opponents, and a key sees only the entries
of its own collections.

**Test.** `a_key_that_came_with_an_archive_vouches_for_nothing_else`.

**Cost.** The list has a new field. An inherited key in a list from an earlier version is refused, with a hint to ask for a new
list. A later backup by the cluster that made the archive needs that cluster's own list.
