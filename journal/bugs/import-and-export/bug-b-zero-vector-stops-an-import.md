# B: A model's zero vector stops an import

**How it showed.** A model gave one text the zero vector in a collection with `cosine`. The import stopped despite `--rejects`, and named no record. Nothing is lost.

**Found by** a tester of the clients.

**Cause.** Texts are embedded after their batch has been counted and listed in the progress file.

**Fix.** Since [an import only inserts](../../import-only-inserts.md), the node names each record that gets no vector, and the import treats it as a bad record.

**Test.** The cases `zero vector` in `tests/test_import_with_a_model.py`.
