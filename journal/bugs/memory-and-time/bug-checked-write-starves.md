# A checked write starved beside a document that kept changing

**How it showed.** A confined key's large write was `overloaded` for as long as others kept patching one of its documents. So was a load that replaced such a document.

**Found by** a model that read the journal.

**Cause.** Each check took longer than the pause between two patches, and the write had no way to hold its rivals off.

**Fix.** After three tries a write or a load reserves its ids in the log. Every coordinator lets its writes to those ids wait until the reservation is released, and the older of two reservations goes first. No rule of a commit reads reservations, so they can't make a write unsafe. Having the log refuse the rivals instead would have needed a clock in the log, for reservations whose coordinator has died.

**Test.** `tests/test_reservations.py`.

**Cost.** Two more entries in the log, from cluster version 6 on. Other writes to those ids wait for one check, or up to 10 s on each node if its coordinator dies.
