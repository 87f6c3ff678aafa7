# An address or a placeholder became a thread

**How it showed.** `--collapse thread` hid unrelated replies that had `<null>`, or an address in a comment, in `In-Reply-To`.

**Found by** a model that tested the clients.

**Cause.** The library takes whatever is in angle brackets for an id.

**Fix.** The headers are decoded and read without their comments. A bracket after a name or "from" is an address, and a placeholder or a short word is no id.

**Test.** `no_address_and_no_placeholder_is_a_thread`, `a_cited_id_is_found_in_every_form`.

**Cost.** Stored mail keeps its threads until `--replace`.
