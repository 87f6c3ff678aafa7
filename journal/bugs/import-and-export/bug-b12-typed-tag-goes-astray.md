# B12: A tag typed right after `j` acted as shortcuts

**How it showed.** Typing `j`, `t` and "week 1" went back a document and took `privileged` off it.

**Cause.** Until the next document had loaded, the panel was inert, so `t` couldn't focus its box and the letters were shortcuts.

**Fix.** A document's boxes for new tags are made as soon as it is chosen, `t` shows one at once, and redrawing the panel keeps
what has been typed. When `j` has to fetch the next page first, keys are held back and pressed again once the document is chosen.

**Test.** `test_a_tag_typed_before_the_next_document_has_loaded_goes_to_that_document`. **Cost.** None.
