# A purge made a package hand over what it had kept back

**How it showed.** Once a privileged message was purged, `disclose --accept` gave away its attachments, and its vector after `--like`.

**Found by** a model that tested the fixes of `disclose`.

**Cause.** Families and vectors were learnt only from versions that still had their content.

**Fix.** The family that is named after a purged id is withheld. A purged document of unknown family needs `--accept-contents`, and so does a search without words by a vector of unknown origin. One case stays open: words together with a purged document's vector. Nothing is left to tell that from the usual search by words and meaning, which an unrelated purge must not stop. Its vector is listed under `--accept`.

**Test.** `test_the_attachments_of_a_purged_message_are_withheld`, and `test_accept_alone_hands_over_no_vector_of_a_purged_document`, whose second case is expected to fail.

**Cost.** One more reading of the history of a scope with families.
