# Lists, dates and texts, and attributes that are added later

JSON strings arrive as keywords, and admission gives each the type of its attribute. A date or a text is hashed as the string
that it is returned as, so a hash chain can be checked without a schema. Segments build their columns from the documents' own
values, so adding an attribute is one entry in the log and touches no replica.

## The problem

On real mail, recipients are lists, dates have zones, and subjects need searching. None fitted `keyword`, `integer` or `boolean`.
A reviewer's first tag also needs an attribute that nobody thought of when the collection was made.

## Where a string gets its type

`"2001-12-07"` can be a keyword, a date or a text, and the JSON layer knows no schema. Three places see documents without
one: the Rust client, the backup's packer, which recomputes each write's digest, and a key's filter, which applies to many collections.

| option | why not, or why |
|---|---|
| Store dates as their canonical strings, which sort as time does | It is the least code. But a key takes 25 bytes in place of 9, and every reader has to remember which keywords are dates. |
| Hash dates as integers | The packer would need the schema, and a client would have to parse before it could check a chain. |
| **Typed values, hashed as they are returned** | Chosen. An attribute's type never changes, so two values with one digest can't meet under one name. |

Filters are typed the same way. Admission turns a bare day into the range of its milliseconds, and `_id` into a name that no attribute can
have. Shards and the reference then need no schema, and an old collection with its own `_id` keeps it. Admitting a filter twice changes
nothing, which the test generators rely on.

A key's filter was the trap. It is stored untyped, and it was tested against documents before they were admitted. Compared as strings,
`2001-12-07T19:30:00-05:00` is not after 7 December, though in UTC it is, so a write could have left the filter. The test now exists only
on the type that `Wall::under(schema)` returns, so the untyped comparison can't be written.

## Adding an attribute

The log's change is small. The danger was in `index`: an open shard keeps the schema that it opened with, and merges rebuilt one column for each
attribute of *that* schema. The first merge after an addition would have dropped the new column, and filters on it would have
found nothing, with no error. We could have reopened shards or pushed schemas to them, but then an answer would depend on when that happened.
Now a write's segment has a column for each name that its documents have, and a merge for each that its inputs have. The simulation and the
fault checker add attributes while nodes fail, and use them at once on other nodes.

## Smaller choices

- **Dates use `chrono` with no time-zone data.** Only offsets are read, so nothing can drift between a search and its rerun. A leap second becomes
  the last millisecond of its minute, which keeps it in its day.
- **`like` has a matcher of its own.** The one for `match` now reads `=` as a digit, and addresses hold `=`.
- **A list needed no new column format.** A column was already a list of holders for each value. What had assumed one value a document was the filter,
  which dropped a list of holders if another began with the same document, and the merge, which kept one key for each document.
- **The console threw an exception** on any collection with a new type, because it looked each type up in a table of controls. No test had such a collection. One does now.
