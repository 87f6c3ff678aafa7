# D: Every local user could read the texts of an exported load file

**How it showed.** The `.dat` file had the mode 0600, but its folder of texts had 0755, and each text 0644.

**Found by** a tester of the clients.

**Cause.** A temporary folder is not private by default, as a temporary file is.

**Fix.** The folders are made with 0700, and the texts with 0600.

**Test.** `test_only_their_owner_can_read_the_texts_of_a_load_file`.

**Cost.** None.
