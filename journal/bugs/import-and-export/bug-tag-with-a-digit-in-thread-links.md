# A tag with a digit in `thread_links` stopped no export

**How it showed.** The console of 0.9.0 had saved `Privileged 2nd pass` there.

**Found by** a model that tested [the one judge](../../one-judge.md).

**Cause.** Any value with a digit was taken for a Message-ID.

**Fix.** Without an `@`, it must have nine digits, no space and no word of privilege. A first fix asked only for no space, and let `Priv2` pass.

**Test.** `test_a_tag_of_privilege_in_thread_links_stops_an_export` in `tests/test_exports_after_changes.py`.

**Cost.** A short Message-ID without a host that begins like `ac2` stops an export until it is waived.
