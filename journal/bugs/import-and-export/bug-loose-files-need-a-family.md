# `--withhold-families` was refused in a matter of loose files

**How it showed.** It asked for a `--families` attribute that didn't exist.

**Found by** a model that tested [the one judge](../../one-judge.md).

**Cause.** Any scope without a family was taken for one whose families are in another attribute.

**Fix.** It is refused only if a withheld document shares a keyword with one that is not withheld, and the attribute isn't named like a custodian, a file type or the like. Nor does an attribute count that only says yes or no. Sparing large volumes too [let attachments out](bug-large-group-frees-a-family.md), and was undone.

**Test.** `test_families_can_be_withheld_in_a_matter_that_has_none` in `tests/test_exports_after_changes.py`.

**Cost.** One search for each such attribute, in scopes without families. A `volume` looks just like a family, and is still refused. The refusal names `--withhold`. Judging a value by its form, such as its digits, was dismissed: a wrong guess would hand a family over.
