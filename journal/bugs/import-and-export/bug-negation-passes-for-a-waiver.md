# Any negation passed for the decision to let a family go

**How it showed.** `disclose` handed over the attachment of a privileged message if that met any negation of any receipt, even a reviewer key's own filter, or if a search had returned the message too. The console did so for a rerun with "no or not set", and for every search after one "Withhold them".

**Found by** a model that played a firm through a year, a model that tested the console as a new user, and a model that looked for other members of the bugs' families.

**Cause.** The route took a list of withheld documents to mean that their families might go. Each client filled that list from filters, which say nothing of families.

**Fix.** What is withheld and what is waived are two fields. Only `--withhold` of the command at hand, naming the mark or the id, lets a family go. In the console it is a box, which "Withhold them" ticks in plain view, and which lasts for one export. See [the one judge](../../one-judge.md).

**Test.** `test_no_receipt_frees_a_family_for_a_package`, `test_a_withholding_frees_a_family_only_if_it_names_the_mark_or_the_document` and the console's two in `tests/test_waivers.py`.

**Cost.** `disclose` needs the export's `--withhold` again, if that has let a family go.
