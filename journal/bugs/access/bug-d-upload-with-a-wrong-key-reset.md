# D: a large upload with a wrong key was reset

It was caused by the first fix of [D3](bug-d3-strangers-take-memory.md).

**How it showed.** A large HTTP/2 upload with a wrong key was reset, and not told that its key was wrong.

**The cause.** A stranger was charged for each byte, even of a body that had been discarded.

**The fix.** Discarded bodies are refunded.

**The test.** `test_a_large_http2_upload_with_a_wrong_key_is_told_so`.
