# A key or a person with scopes imported purged mail

**How it showed.** A key for one custodian, or a person in two matters' groups, got a part of the purged ids and took it for all. That person's `--replace` also overwrote extracted texts.

**Found by** a model that tested the clients, and by one that tested access.

**Cause.** The client judged by lists that depended on its key, and searched only the scopes of a person's first group.

**Fix.** The node judges, under the grant that the records choose, and refuses a key that can't see all that counts. The import's other searches cover its records' scopes.

**Test.** `test_a_key_for_one_custodian_cannot_tell_what_was_purged_and_adds_none_of_it`, `test_a_person_in_two_matters_brings_nothing_back_and_overwrites_no_text`.
