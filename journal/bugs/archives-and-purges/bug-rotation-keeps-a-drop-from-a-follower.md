# A rotation kept a drop from the second site

**How it showed.** The destroyed matter went on serving there.

**Found by** a model that tested the operator's tools.

**Cause.** The follower demanded a seal by a key in use, but nothing seals a dropped collection.

**Fix.** An ending by a key in use is enough, since nothing is taken from the seal. Backups sign a drop anew after a rotation.

**Test.** `test_a_follower_takes_closings_and_drops_across_a_rotation`.

**Cost.** Each backup asks one question about each dropped collection that still has a folder.
