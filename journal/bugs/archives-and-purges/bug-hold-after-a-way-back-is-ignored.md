# A hold that 0.9.0 recorded after a way back was ignored

**How it showed.** An upgrade was taken back half way, and 0.9.0 recorded a hold of a closed matter. After the real upgrade a restore lacked it.

**Found by** a model that tested the operator's tools.

**Cause.** The new program leaves such a folder writable for 0.9.0, but read only its own numbered record.

**Fix.** While the old manifest is there, the later of the two endings counts, and so does an owner that 0.9.0 has named.

**Test.** `test_what_the_last_release_records_after_a_way_back_counts`.

**Cost.** Two more reads, only in such a folder.
