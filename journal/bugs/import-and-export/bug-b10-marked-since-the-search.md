# B10: A document that was marked and recoded was exported without a warning

**How it showed.** A reviewer set a hit to privileged and not responsive, and the console exported it from the older snapshot.

**Cause.** The check ran the search again at the newest snapshot, where the document no longer passed it. The command
looked at no newer snapshot at all, so `--snapshot N --withhold privileged=true` exported whatever had been marked since.

**Fix.** Both list what is marked now, without the search's conditions, and compare that with the result by id. The console does so
when the dialog opens and again before it saves. The command does so before it names the file, also for each `--withhold`, and has
`--ignore-later-marks` for making an old export again. Python has no export and no check of privilege, so it has no such case.

**Tests.** `test_an_export_warns_of_a_marked_document_that_no_longer_passes_the_search`,
`test_nothing_is_exported_if_a_document_is_marked_while_the_dialog_is_open` and
`test_an_export_stops_at_a_document_that_was_marked_since_its_snapshot`.

**Cost.** An export lists the ids of all marked documents in its scope, and the command keeps the exported ids in memory. It fails
at its very end if one of them was marked while it ran.
