# Importing a salvage moved a date

**How it showed.** A date at midnight in UTC took the time of the attribute `time_sent`, and moved by 19 hours.

**Found by** a model that tested the operator's tools.

**Cause.** A time was joined to a date even in a record that is taken as it stands, and any midnight in UTC passed for a bare day.

**Fix.** Such a record's dates get no time or zone from beside them. In other files, a time that may be that very midnight in another zone needs a zone to settle it.

**Test.** `test_a_time_beside_it_moves_no_date_of_a_salvage` and `other_cells_give_a_day_its_time_and_zone`.
