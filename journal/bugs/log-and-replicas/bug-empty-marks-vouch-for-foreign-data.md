# A lone voter without marks served another cluster's data

**How it showed.** It got the `data` of another cluster's only voter while its `marks` were empty. It served those documents, and overwrote its `cluster-id`.

**Found by** a model that tested the operator's tools.

**Cause.** Empty marks can't be another cluster's, and that overruled the comparison of `cluster-id` with the data.

**Fix.** That comparison comes first.

**Test.** `test_a_lone_voter_without_marks_refuses_the_data_of_another_cluster`.
