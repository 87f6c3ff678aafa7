# B: a header with countless parameters stalled the import

It was found beside [B18](bug-b18-mail-exhausts-memory.md).

**How it showed.** A message of about 2 MB was still being read after 25 seconds.

**Cause.** The library takes quadratic time over a header's parameters.

**Fix.** Such a header is now refused.

**Test.** `test_a_header_with_countless_parameters_is_refused`.
