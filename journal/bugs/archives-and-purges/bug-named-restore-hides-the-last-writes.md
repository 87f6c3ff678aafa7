# A restore by name hid that the last writes were elsewhere

**How it showed.** It brought the outdated copy of a matter that was closed into another archive, and said nothing.

**Found by** a model that tested the operator's tools.

**Cause.** Only a restore of the whole archive read that ending.

**Fix.** It is refused, and names the other archive. `--allow-outdated` overrides that.

**Test.** `test_a_copy_without_the_last_writes_is_restored_only_with_a_flag_and_never_replaces_the_pointer`.
