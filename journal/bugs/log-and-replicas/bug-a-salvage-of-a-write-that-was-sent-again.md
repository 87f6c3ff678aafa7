# A: Salvage left out a lost document that a new collection had been sent, and had deleted

**How it showed.** A collection was lost before its first checkpoint, and a new one got its number. A client sent the lost writes to it, and deleted one document. `salvage` left that one out, and didn't list it.

**Cause.** The lost part passed for the new collection's saved write, and only documents that exist were listed as `unrelated`.

**Fix.** Where a number may stand for two collections, the deleted ids of the replicas in use are listed too. A run on copies without those replicas gives the lost documents.

**Test.** `a_lost_document_is_listed_although_a_new_collection_has_been_sent_it_and_deleted_it`.

**Cost.** More lines among the doubts, where every document has one already.
