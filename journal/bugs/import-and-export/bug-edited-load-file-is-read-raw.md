# An address that was added to an exported load file was not withheld

**How it showed.** A vendor put `Bob Roe <bob@firm.com>` into an exported DAT file. After `import --replace`, `--withhold to=bob@firm.com` missed the document.

**Found by** a model that tested import and export.

**Cause.** An export is known by its beginning, which an edit leaves alone, and its cells were taken as they stood.

**Fix.** An export puts no blank after a list's separator. So a list of people with one is read like anyone's. This covers only some edits.

**Test.** `test_an_address_that_a_vendor_adds_to_an_exported_load_file_is_withheld`.

**Cost.** A stored list of people in which a later entry begins with a blank comes back as bare addresses.

**Still open.** Other edited cells are taken as they stand, such as a lone `Bob <bob@firm.com>`, or the tags `Hot; Counsel`. Reducing every address in a load file was tried. It changed stored values of that form, and failed `test_an_export_imports_as_the_same_documents`. A full fix needs an export that shows which cells were edited.
