# A person's own tag keeps a privileged document readable

**How it shows.** Ada reviews what is not privileged through one group, and reads what is tagged `hot` through another. She tags a document as `hot`, and a colleague marks it as privileged. Her search as the second group still finds it.

**Found by** a model that listed the known bugs from the documents, and confirmed on a cluster of three nodes.

**Cause.** [The rule against self-admission](../../self-admission.md) replays a document's history, and is applied only to the ids that a change names.

**An attempt that was undone.** Before a person's read, each shard listed the documents that only her own patches kept in the filter, and that a group which can have allowed those patches now hid. Every read left them out, and the receipt's request excluded their ids. That passed this test on all routes, with reruns and `verify`. A model that tested it then found:

- A write doesn't record its grant, so any group's grant had to count. One that she had never had silently took unprivileged documents from her, and revoking her first group opened the marked ones again.
- After she had patched 100,000 documents, her searches took 340 to 540 ms instead of 5, since each looked up all those ids.
- Each mark changed the filter in her receipts, so her exports began again without bound.
- An upsert that redacted the document, moved it to another matter or added the mark to the same list still left it readable.

**Why no design answers all of these.** Take two histories in which Ada tags a document, her first group is revoked, and a colleague sets the attribute `x`. In one, that group's filter was `not x`, so the document must be hidden.
In the other it had no filter, so it must be shown. A patch stores only its author, and a group only its last grant, so both leave the same data. Any rule thus either leaks or takes a document wrongly, for every patch that is stored already.

New patches could store their grant's filter. That takes a new format of segments and archives, an index by author, and receipts whose answer depends on data that no digest covers. It has not been built, and would leave a conflict.
With `escalated` for `hot`, the test's requests are those of a reviewer who hands a document on to a privilege review in which she also works. There the marked document must stay in her privilege log. A node can't tell the two apart.
Only the admin can, by putting `not privileged` into the second group's filter or leaving it out.
The guide of 0.7.0 also says that the second group shows her the document "for as long as it passes that group's filter". The test demands the opposite answer to the same requests, so no rule meets both.

**Other cures that were weighed.**

| cure | what speaks against it |
|---|---|
| Apply the rule to fetches and to a search's hits | Counts, facets and `match` would still tell the document's words, and one such hit would fail a whole search. |
| Refuse her tag | She can join the second group later, or have two tokens. |
| Leave out all that she has admitted herself | Whoever does both levels of review would silently lack her own documents, say in a privilege log. |

**Fix: the admin says it.** A grant is refused if one group with a filter could then patch a document into another's filter, unless that one includes the first or names the group in `receives_from` (`model/src/hand_over.rs`).
The plain form of that rule refused every pair of matters that are kept apart by filters. So conditions that both filters have don't count, and neither do filters that name different values of an attribute which is no list.

The check is no rule of the log, because an archive's grants must be restored as they are. A pair that is already there, or that two admins made at once, refuses each request of someone in both groups, unless she acts as the giver.

**Cost.** A team that reviews privilege needs the declaration, also after an upgrade. Setting a grant compares it with all others.

**What is left.** An undeclared pair from before the upgrade is not noticed if each of a person's tokens has only one of the groups. Nor is a tag from a group that was revoked before the second got its grant.

**Tests.** `tests/test_hand_overs.py`.
