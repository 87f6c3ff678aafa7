# A package gave away parts and relatives of withheld documents

**How it showed.** With `--accept`, which nearly every package needs, it had a privileged document's vector after `--like`, and its values in sorts and facets. A model that tested the fix found its first words too, which **More like this** sends if there is no vector. The attachments of a marked message were disclosed.

**Found by** a model that read the guides and the journal for admitted limits.

**Cause.** One flag accepted both statistics and contents, and a mark withheld only its own document.

**Fix.** Contents have a refusal of their own, and `--accept-contents`. Relatives are withheld unless a receipt's search returned them. Statistics, ids and scores stay under `--accept`: the receipt signs them, so nothing can be verified without them.

**Test.** `test_accept_alone_hands_over_no_part_of_a_withheld_document`, `test_the_relatives_of_a_marked_document_are_withheld_unless_they_were_produced`.

**Cost.** With families, `disclose` reads the scope's history once more.
