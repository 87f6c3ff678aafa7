# A resent load listed an id twice

**How it showed.** A record that the first try had skipped was both `pending` and `overruled`.

**Found by** a model that checked a record of requests.

**Cause.** Its verdict was changed, but not the list of its overruled fields.

**Fix.** Both change together.

**Test.** `test_a_resent_load_lists_each_id_once`.
