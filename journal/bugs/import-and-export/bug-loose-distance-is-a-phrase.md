# `w5` and `within 5` in a term list were searched as phrases

**Found by** a model that looked for other examples of cured faults.

**How it showed.** `price w5 fixing` had no hits, and no warning.

**Cause.** Connectors were known only as one word, and the short ones only with a slash.

**Fix.** Between words, a connector's name and a number are refused whatever marks or blanks part them, unless a unit such as `days` follows. [More spellings](bug-more-loose-distances.md) came later. Receipts keep their meaning.

**Tests.** `a_distance_in_any_other_spelling_is_no_silent_phrase`, `test_a_misspelt_connector_in_a_term_list_is_no_silent_phrase`

**Cost.** A phrase such as `his w2 wages` needs quotes.
