# The cures for chains of parents tied too much, and let two purged attachments in

**Found by** a model that tested those cures.

| How it showed | Cause | Fix |
|---|---|---|
| A purged attachment came back if its family was produced again under new Bates numbers and the same `Family ID`. | One tie in common made a record a member of the very same form. | Only a parent's id does. |
| A second `upload` brought one back, if its message had an empty cell and was purged or a slip sheet by then. | The client forgot rows that name no family. | It remembers each row with a Message-ID. |
| `upload` failed on a value of a local class. | Waiting records are pickled. | Such a record waits in memory. |
| A parent that an overlay had cleared still withheld. | Any version without a parent passed for a slip sheet. | Only one with another text does. |
| `-1`, a GUID of zeros, `Not Applicable` and `Loose` made siblings of all messages. | They passed for ids. | They stand for no parent. |
| One imported message ended the ties of `ParentID`, as before those cures. | It adds the attribute `family`. | That of mail doesn't count for this. |

**What is left.** Padded zeros and unknown words still pass for ids. Counting a parent only if a document has had its id takes another round of inquiries, and was not tried. An export under a wide parent reads all its children. An attachment that 0.9.0 purged doesn't stop a message without a parent, since every loose file would be stopped too. `reembed` refuses a document without a text whose vector is new, since a load doesn't learn when a version was written. Undoing the cures would bring back leaks and wrong scores, which are worse.

**Tests.** The last five of `tests/test_nested_parents.py` and the last three of `tests/test_import_families_across_batches.py`.

**Cost.** After a purge, `upload` keeps a few hundred bytes for each message of a load file.
