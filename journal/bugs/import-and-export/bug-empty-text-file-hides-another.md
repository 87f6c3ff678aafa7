# An empty text file hid the text in another column

**How it showed.** A scan's `Text Path` named an empty file, and its `OCRPath` one with its words. The document got no text.

**Found by** a model that tested imports and productions.

**Cause.** Another column was tried only if the cell itself was empty.

**Fix.** It is also tried if the file is blank. At first a second file that couldn't be read, or a cell such as `N/A`, then got the volume refused, as another tester found. The text now stays empty in those cases.

**Test.** `test_another_column_supplies_the_text_of_an_empty_file` and the test after it.
