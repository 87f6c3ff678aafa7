# `--withhold-families` exported an attachment because other documents shared a value

**Found by** a model that attacked the newest cures.

**How it showed.** The families were in a keyword with an unknown name. Beside one family of 200, or a placeholder on the loose files, the export passed with a privileged message's attachment in it.

**Cause.** To spare [loose files](bug-loose-files-need-a-family.md), an attribute counted as a category if its values had a hundred documents each on average.

**Fix.** That rule is gone. The size of the withheld document's own group would be no safe sign either, since a message can have 300 attachments. An attribute is spared only if all its values say yes or no, and all are now looked at, where a sample of 10,000 documents was.

**Tests.** `test_no_attachment_leaves_because_many_documents_share_a_value`

**Cost.** Loose files that share a large volume are refused again, which is a known issue. A coding takes one search for each of its values.
