# What a salvage wrote could not be imported

**Found by** a model that tested the operator's tools.

**How it showed.** With one document of 4,000 passages, `import` stopped at a line of 80 MB. And the `collection create` that the salvage printed was refused if an attribute's name had a comma.

**Cause.** Vectors were written as numbers, which take four times the room of the request that brought them. `--attribute` had no way to spell a comma, and took a leading hyphen for a flag.

**Cure.** Vectors are written in base64. A comma in a name is written `\,`, which was an error before.

**Test.** `test_a_long_document_with_odd_attribute_names_can_be_imported_again`
