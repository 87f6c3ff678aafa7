# B: files whose lines end in CR alone were one line

**How it showed.** A term list ran as one phrase, a DAT had no records, and an .eml was empty.

**Cause.** The reader assumed a well-formed file.

**Fix.** A file whose first line ends in CR alone has its line ends converted.

**Test.** `test_lines_may_end_in_a_carriage_return_alone` and
`test_the_lines_of_a_term_list_may_end_in_a_carriage_return_alone`.
