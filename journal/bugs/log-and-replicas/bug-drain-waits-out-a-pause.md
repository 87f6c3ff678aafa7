# A drain whose target died waited out a pause of repairs

**How it showed.** `cluster drain` hung until `resume-repairs`, although another node was free.

**Found by** a model that tested the operator's tools.

**Cause.** A move is cancelled once its target counts as dead, and during a pause no node does. Erasures and added replicas, which a pause exempts too, had the same fault.

**Fix.** A pause keeps the replicas on an absent node, but not the moves to it. Those are cancelled after the usual wait.

**Test.** `a_drain_whose_target_dies_during_a_pause_goes_to_another_node`.

**Cost.** A target that returns after that wait has lost its unfinished copy.
