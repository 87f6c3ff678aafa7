# Ctrl-C in `disclose` left documents beside the output

**How it showed.** A hidden folder stayed, with the text of documents that the command would have refused to write. Whoever handed over the surrounding folder handed those over too.

**Found by** a model that tested the operator's tools.

**Cause.** The checks need all documents, so they come after the draft is written. Only an ordinary end deleted it.

**Fix.** SIGINT, SIGTERM and SIGHUP delete the draft and end the command. Every command that cleans up now takes SIGHUP like the other two, except under `nohup`.

**Test.** `test_an_interrupted_disclosure_leaves_no_documents_behind`.

**Cost.** None. A command that is killed outright still leaves the folder, which ends in `.partial` and which only its owner can read.

A model that tested the fix closed a real terminal. The command cleaned up, and then aborted as it printed its error. That print may now fail: `test_a_command_whose_terminal_has_closed_dumps_no_core`.
