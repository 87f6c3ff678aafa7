# C: a merge made a file that the disk had no room to erase from

**How it showed.** By reading. A merge begins when its output fits, but writes leave room only for a copy of the files that exist. A load that
went on during a large merge could so end with a file that was several times larger than the room.

**Fix.** Before it commits, a merge checks that its margin is still free. Its inputs then give back the room for a copy. Otherwise it is given up.

**Test.** `a_merge_is_given_up_if_writes_have_filled_the_disk_meanwhile`, which checks the index alone.

**Cost.** On a disk that is filling up, one merge's work can be lost.
