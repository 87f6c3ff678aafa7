# C: forged content could still be hidden in a saved answer

It was found in the fix of [C7](bug-c7-forged-content.md).

**How it showed.** A second reading found three ways round the comparison: a field that is given twice, a `profile` within a
hit, and anything that stands beside the receipt once `hits` has been renamed or removed.

**Fix.** They are refused too.

**Test.** `a_saved_answer_with_any_content_forged_is_not_verified`.
