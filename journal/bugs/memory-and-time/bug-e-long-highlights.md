# E: four long highlightings blocked all others, and went on after a cancel

**How it showed.** A text of over 256 KiB was not highlighted until one of four slow highlightings had ended.

**The cause.** Each took one of four threads for a whole text. A cancelled one still analyzed the rest of its text, and
the test of one long word could not stop.

**The fix.** A text is cut into pieces where no token can span the cut, and is highlighted in short turns like any other
work.

**The test.** `slow_highlights_do_not_keep_another_users_long_text_waiting`,
`a_long_text_is_highlighted_in_many_steps_even_if_it_has_no_spaces` and `a_cut_changes_no_token`.

**The cost.** Each token is copied once. A user's long requests wait for that user's own older highlightings, as they do
for older scans. A stretch with no separator at all is still analyzed in one step, in linear time.
