# A salvage took a resent write for a fork

**How it showed.** In seed 170113133 of `lost-log`, a salvage gave the version that the forced log served, and listed a later, acknowledged one only as `forked`.

**Found by** the simulation. It was a known issue of 0.7.0.

**Cause.** The forced log had committed the first try of a write, and the lost history had the second. Each try has a part of another name, so neither history seemed to continue the other.

**Fix.** Two writes count as one if they change the document alike, and the part of one is in a kept file while no kept note names it. That part was stored before the force and not acknowledged then.
Equal content alone would not do, since somebody may write the same text on purpose after the force.

**Tests.** `a_revived_first_try_hides_no_later_write_from_a_salvage`, and two beside it for what must stay a fork.

**Cost.** If the kept files are of several forces, the salvage can't tell when a part was stored, and lists a fork as before.
