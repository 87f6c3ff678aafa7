# A drop is recorded beside the backup

Every backup stores a signed *ending* for each archived collection that its cluster has dropped. A restore of the whole archive leaves those out.
A restore that names one brings it back, and the next backup of it outdates the record.

## The problem

Back up, drop a matter, back up, and restore at another site: the matter was searchable again, and no command said anything. The archive had no way to tell
a collection that was destroyed from one that a backup had not named.

## Where the record lies

| option | what is wrong with it |
|---|---|
| Deleting the folder | A drop by mistake is the very case that backups are for, and receipts could no longer be verified. |
| A field in version 4 of the manifest, as first agreed | The seal signs the manifest's version, and only a live collection can be sealed again. A manifest of version 1 or 2 can't be converted without the cluster's copy. Other people's verifiers would refuse the evidence. |
| A list for the whole archive | Several clusters would race for one file, and a copied folder would lose its record. |
| **A file beside the manifest, named after its seal's signature** | Chosen. Release 0.8.0 ignores it, so its `restore` still brings the collection back. |

The name does the work that a transaction would. A later manifest has another seal, so it outdates the record in one step, whichever cluster writes it and wherever
that is killed. Recording needs no lock, since a record of a replaced manifest means nothing. `kind` leaves room for `closed`.

## Whose drop it is

"The archive has it and the cluster doesn't" is wrong for an archive that two clusters share, and "the name was dropped" is wrong for a name that both have used. The node decides from the seal.
Either one of its own keys signed that before the drop, or it is the very backup that the dropped collection was restored from, which the log records from version 7 on.

The second case can't tell a promoted site from a trial restore. It records the drop, because that error is announced by the restore and is mended by the first site's next backup, while the other is silent.

## Cost

A backup asks for the dropped names, and reads one manifest and one record for each. It reads nothing of the live collections that it doesn't name. An index of the archive could spare even that.
