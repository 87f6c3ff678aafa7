# A refused purge and a resent load made other writes late

**Found by** a model that checked a record of requests.

**How it showed.** An undated purge of a scope was refused, or a load was sent again with its key. Writes that were dated before that were then refused.

**Cause.** Both left their record in the log first. Only dated purges were checked before it, and the load looked its key up afterwards.

**Fix.** An undated purge passes the guard of its writes before the record, and a load whose key is taken affirms nothing.

**Test.** `test_a_request_without_effect_makes_no_write_late`.

**Cost.** An undated purge asks the shards about its ids once more.
