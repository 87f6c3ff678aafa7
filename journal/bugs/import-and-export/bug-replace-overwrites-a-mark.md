# `import --replace` overwrote a reviewer's mark

**How it showed.** A volume came again with `No` in a column that had been empty. That cleared the marks of privilege, with exit status 0.

**Found by** a model that read the documents.

**Cause.** A value that the document never had counted as newer than any patch.

**Fix.** A record that would undo a patch is skipped as `different`, unless `override` names the attribute. Nothing in a file tells an overlay of coding from a vendor's default.

**Test.** `test_a_new_value_undoes_a_mark_only_if_its_attribute_is_named`.

**Cost.** An overlay over reviewers' coding needs `--override`.
