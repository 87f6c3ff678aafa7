# A: Voters that had gone back served on after they had dropped the only witness

This was a bug in [the comparison of logs](bug-a-a-foreign-disk-before-the-name.md), and was never released.

**How it showed.** A seed went back whole to before version 4, when it was the only voter. A later voter answered its survey, but the seed served without the later writes. So did three
voters that had gone back to before the name, beside a peer that had joined since and knew it.

**Cause.** The witness's report was dropped as a misfit, and its node was not on the old roll. So nothing waited for it.

**Fix.** A roll call also waits for every node whose report was dropped. And a survey that lacks the node's own report no longer fixes the lineage that it first found,
which could have spared a later force its new lineage.

**Tests.** The last two of `consensus/tests/cluster/laggards.rs`, and `a_survey_whose_reports_were_dropped_spares_no_force_its_lineage`.

**Cost.** After a power cut below version 4, a peer with a foreign disk stops the voters until it has its own or an empty one, as a node on the roll does.
