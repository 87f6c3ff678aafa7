# Checks that no longer ran, and showed no bug once they did

A model restaged or added each of these. All passed with no change to the program.

| check | why it showed nothing | what runs now |
|---|---|---|
| A bad sector at a node's start | It found the postings by the footer of the first segment format. | `test_a_node_with_a_bad_sector_rejoins_at_its_first_start` reads the directory. It allows one start in place of five, and compares a search. |
| The spread after a zone's outage | It waited ten minutes for the zone to be replaced, which takes thirty by default. | `tests/slow_zone_outage.py` sets `--zone-wait`. |
| The time of `verify` | Its lone seed waited for `cluster found`, and without `--signers` `verify` exits with 3. | `tests/slow_verify.py` measured 0.60 s with all ids in memory, and 0.50 s with a twentieth. |
| A load below version 6, where the coordinator sums up earlier versions | It had no test. | `tests/test_half_upgraded.py` |
| The lab's upgrade from version 5 asks for no feature to be refused | There is none. Each command of version 6 stands in for an older one, or is left out. | The same file has a node of 0.7.0 follow the requests that would send them. |
| `scripts/make-fixture` | It had been changed and not run. | A fixture from it passed the tests of old fixtures. |
