# B: a resume mistook which records were in

It was found in the fix of [B1](bug-b1-resume-wipes-tags.md).

**How it showed.** Records that had moved lost their tags, and after two interruptions a record could be left out or stay in
a withdrawn form.

**Cause.** The first fix resent the unchanged part of a write and trusted any conflict.

**Fix.** A write is sent again only if it is unchanged, and what is known to be in stays in the progress file until it is
passed.

**Test.** `test_a_resume_keeps_the_tags_of_records_that_have_moved`, `test_a_second_resume_keeps_the_tags_of_the_first_run`,
`test_a_record_that_was_taken_out_for_one_resume_is_written_by_the_next` and
`test_a_correction_that_is_taken_back_is_undone`.
