# `w10 year` and `within twelve words of` were searched as phrases

**Found by** a model that attacked the newest cures.

**How it showed.** Such terms had no hits and no warning, like `form w10 fixing` and `with in 10`.

**Cause.** The exemptions for units and for `form` covered what is no English, and the lists of numbers and names had gaps.

**Fix.** A measure is spared only after a whole English preposition, and only if its unit agrees with its number. After `form`, only the common tax forms are. All number words count, and so does `within` with one slip. Before `5 words of`, any word is a connector.

**Tests.** `a_distance_in_any_other_spelling_is_no_silent_phrase`

**Cost.** `within 30 day limits` needs quotes. `within 90 trading days` no longer does.
