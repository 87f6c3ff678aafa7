# `key root FILE` destroyed `FILE.new`

**How it showed.** The user's file of that name was emptied and renamed.

**Found by** a model that went through the commands for such cases.

**Cause.** The draft had a fixed name.

**Fix.** The draft gets a name that no file has.

**Test.** `test_a_new_root_key_leaves_the_file_beside_it_alone`.
