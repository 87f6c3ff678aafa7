# The look for copies read a segment hundreds of times

A model that tested the speed work found it, before any release.

**How it showed.** With two loose topics and some searches among exact copies, an idle node read 30 GB for a segment of 154 MB. It kept a purged vector's file open meanwhile, and went on for 72 s after a drop.

**The cause.** Each of up to 1,024 seeds read every document with a like sketch. If those were too far from the centre, none was taken, and the next seed read them again. Nothing could stop the look, and pinning waited for it.

**The fix.** No seed is tried after four passes' worth of work. The look holds one segment, and gives it up within 256 reads once the shard has, or is closed. It runs beside the pinning. The same case now takes 0.6 s of CPU in place of 7.6. It reads 2.2 GB, which is more than seven passes, presumably because the reader reads ahead.

**The tests.** `documents_that_are_alike_but_no_copies_are_read_a_few_times_at_most` and `the_look_for_copies_stops_once_its_segment_is_merged_away_or_its_shard_closed`.

**The cost.** Small groups of near copies may get no set in a segment with loose topics. They are swept as before.
