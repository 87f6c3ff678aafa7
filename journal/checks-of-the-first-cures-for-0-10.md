# Checks of the first cures for 0.10.0

Three models tested 0.9.0 while others cured its known bugs, and found 33 more. Two further models then read the cures and found 21 ways round them within half an hour.
So a rule with a test of its whole family still needs a reader who didn't write it. [The README](../README.md#known-issues) has what is open.

## On 0.9.0

| part | what held |
|---|---|
| The core | Six recorded runs on 3 to 34 nodes, with tokens, closings over HTTP and delayed packets: 47,713 requests and 16,884 checked answers. 106 forces under load. 7,528 vector searches with AMX, 2,121 of them for the top 10,000, equalled a brute force. |
| Clients | 42 faults of nodes and about 1,090 of the network lost or doubled none of about 11,900 changes. |
| The operator's tools | 32 forces and 64 salvages equalled a model. 120 steps of changes to the members lost no write. |

## On the cures

The outside checks ran on `16bbe3f2`, before the last cures. All five conformance checks and the eight of limits passed. Of 192 scripts of earlier bugs, 182 held, eight did as on 0.9.0, and two met an intended refusal.

Three new refusals meet programs that 0.9.0 served: `open_only` at a snapshot from before a closing, a closing during a split by hand, and a drop before the backup of a purge.

The two readers compared the changed tests with the old ones. Three were weaker, and have been mended: the test of how often a manifest is read counts listings too, that of an earlier release's drop
compares bytes again, and `Case.drop()` overrides the guard of drops only after a purge. One is not mended:

- The recorded check raises alarms at two intended refusals: `open_only` after a closing, and a write dated before a scope's purge. A copy that excused them excused too much, so it is not kept.

A third reader found the changed tests of upgrades, of a provider's outage, of a purge whose client hangs up and of the simulation's erasures as strict, apart from what went with the rolling upgrade from 0.8.0.
A reviewer's export had got `--ignore-hidden-relatives` without a check that it is needed, and has one now. Nobody but their author read the changes to the tests of a timer whose mount goes, and of `salvage`'s flags. The cures for memory, backlogs and `salvage` have had no tester.

## What they cost

Three nodes on a quiet AMD EPYC of 32 cores, three runs of each commit in turn. Both were release builds with 16 units, and without LTO or the recorded profile. The runs took 4 to 5 s each, and the machine's cores waited 5 to 19 s in all
for their host in each. They were `three_nodes.py --shard-documents 30000 --seconds 4`, which checked about 44 answers first, and `small_writes.py --seconds 5 --settle 1`, with no API key.

| | `3e9ccc0e` | `118f2443` |
|---|---|---|
| The mix, searches a second | 6,999; 6,529; 7,060 | 6,425; 6,438; 6,646 |
| Its CPU, ms | 4.02; 4.19; 4.01 | 4.30; 4.31; 4.19 |
| One matter, searches a second | 16,747; 14,852; 16,890 | 15,563; 16,326; 14,457 |
| 200 writes a second: CPU, ms | 8.9; 8.5; 8.5 | 11.7; 11.0; 10.5 |
| Their median, ms | 9.9; 9.3; 9.0 | 13.7; 12.6; 11.6 |
| 1,000 writes a second: CPU, ms | 2.7; 2.5; 2.4 | 4.1; 3.9; 4.0 |
| Their median, ms | 20.6; 20.8; 20.1 | 26.4; 24.4; 25.0 |

The cause was that [every caller was confirmed by the log](bugs/access/bug-replaced-key-through-a-stalled-node.md), twice. We had also suspected the threads that give their freed pages back. [Both were measured later](what-a-search-pays-once.md#what-the-first-cures-cost), and the reads removed.

## Leads

- A mirror that never deletes serves a stale, higher record after its source was put back.
- On a store without deletion, plain records of keys stay after `--recipient`.
- A closing's step that is retried after a node's death keeps its date, and may end as `outcome_unknown`.
- After a lost answer, a drop and a new collection of that name, the Python client of 0.9.0 retries for minutes.
- `as_user(key=None)` acts with the service's own key, and a closing that outlasts its caller's token may never end.
- A changed root hash on a node that was cut off may override a later replacement.
- Only a test keeps unlimited rooms out of a node, and a reservation that was given no room fails beyond a small size.

## Outside scripts whose staging changed

All but the first met the archive's numbered records. A second reader found those as strict, by reading.

```
often_replaced_document_stops_every_export.py
-        status, answer = nodes.call("POST", "cases/removed", {})
+        status, answer = nodes.call("POST", "cases/objections", {"ids": ["letter-0", "status-0"]})

archive_of_an_empty_cluster_forgets_its_recipients.py
-    files = [*(FOLDER / "evidence").glob("acme/*.bodies"), FOLDER / "evidence/.access"]
-    plain = [file.name for file in files if not file.read_bytes().startswith(b"age-encryption.org/")]
+    files = [*(FOLDER / "evidence").glob("acme/*.bodies"), max((FOLDER / "evidence").glob(".access*"))]
+    plain = [file.name for file in files if not any(it.startswith(b"age-encryption.org/") for it in file.read_bytes().split(b"\n", 1))]

s3_answer_to_the_manifest_is_lost.py
-        if self.will_lose and request.command == "PUT" and request.path.endswith("manifest.json"):
+        if self.will_lose and request.command == "PUT" and request.path.rstrip("0123456789").endswith(("manifest.json", "manifest.json.")):

unreadable_folder_is_left_out_in_silence.py
+    record = max(volume.path.glob("bolt/manifest.json*")).name
-    place = volume.debug("imap /bolt/manifest.json" if IS_CONTROL else "imap /bolt")
+    place = volume.debug(f"imap /bolt/{record}" if IS_CONTROL else "imap /bolt")

late_manifest_ruins_a_closed_matter.py
+import re
-        if request.method == "PUT" and request.key.endswith("manifest.json") and not late:
+        if request.method == "PUT" and re.search(r"manifest\.json(\.\d{16})?$", request.key) and not late:

refused_read_lets_a_revoked_key_through_a_promotion.py
-        if request.method == "GET" and request.key.endswith(".access") and not refused and not IS_CONTROL:
+        if request.method == "GET" and re.search(r"\.access(\.\d{16})?$", request.key) and not refused and not IS_CONTROL:
+    assert refused or IS_CONTROL, "nothing was refused"

purged_text_stays_in_archive.py
-        shutil.rmtree(archive, ignore_errors=True)
+        shutil.rmtree(archive / "cases", ignore_errors=True)
```
