# A chat's message of three numbers is not embedded (open)

**How it shows.** The line `Sent: $1,500,000` reaches no vector.

**Found by** a model that tested embedding.

**Cause.** `is_time` takes any three numbers for a date, and so the line for a header. No cure has been tried.

**Test.** `test_a_message_of_three_numbers_is_embedded`, which is expected to fail.
