# B13: Some conditions withheld nothing

**How it showed.** `--withhold tags==privileged` and `--withhold 'from=*@lawfirm.com'` exported everything, and `custodian<>lay` found nothing.

**Cause.** Whatever followed the first operator was the value.

**Fix.** A value is refused, with a hint, if it is empty, begins like an operator, holds the `;` that means "or" in the console, or holds
a `*` after `=` or `!=`. In quotes it is taken as it stands. That also mends `tags="privileged"`, whose quotes used to be part of the value.
A word processor's curly quotes are refused as well, and so is a list of quoted values such as `"a";"b"`.

**Test.** `test_a_condition_that_could_be_misread_is_refused_unless_its_value_is_quoted`.

**Cost.** Scripts that meant such characters must quote them, and a value that has quotes of its own needs a second pair.
