# A first record without a text emptied all documents

**How it showed.** If the first line of a JSONL file lacked `extracted_text`, the later texts became a keyword.

**Found by** a model that tested import and export.

**Cause.** The text's field was chosen from the first record alone.

**Fix.** A record that lacks that field takes its text from any other with a usual name, as a row of a table does.

**Test.** `test_the_first_record_need_not_have_a_text`.
