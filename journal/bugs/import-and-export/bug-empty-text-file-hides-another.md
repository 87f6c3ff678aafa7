# An empty text file hid the text in another column

**How it showed.** A scan's `Text Path` named an empty file, and its `OCRPath` one with its words. The document got no text.

**Found by** a model that tested imports and productions.

**Cause.** Another column was tried only if the cell itself was empty.

**Fix.** It is also tried if the file is blank. At first a second file that wasn't delivered, or a cell such as `N/A`, then got the volume refused, as another tester found. The next version overlooked every fault of that file, and so dropped a text in another encoding. Now only a missing file is overlooked, and its record leaves a stored text alone.

**Test.** `test_another_column_supplies_the_text_of_an_empty_file` and the two tests after it.
