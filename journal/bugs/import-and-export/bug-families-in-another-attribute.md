# Families were sought in the wrong attribute

**How it showed.** `--withhold-families` missed a load file's families in `ProdBegAttach` once any mail was in the collection. The package of a term report ignored that report's `--families`.

**Found by** a model that played a firm through a year.

**Cause.** The flag asked only whether the schema had a name like a family's. `disclose` read families from filters, and not from a report's field.

**Fix.** The node objects if no document of the scope has such a value, or if a withheld one has its family in another attribute. `ProdBegAttach` and its like are now recognized. `disclose` reads the report's field, unless that names a thread.

**Test.** `test_families_are_not_withheld_by_an_attribute_that_only_other_documents_have` and `test_a_family_that_only_a_flag_names_counts_for_deleted_members_and_term_reports`.
