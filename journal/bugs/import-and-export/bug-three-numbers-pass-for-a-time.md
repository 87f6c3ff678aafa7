# A chat's message of numbers was not embedded

**How it showed.** The line `Sent: $1,500,000` reached no vector. Nor did `Sent: 713-555-0100` or `Sent: 500 at 31.25`.

**Found by** a model that tested embedding.

**Cause.** `is_time` took any three numbers for a date, and any numbers at all beside a word such as "at" or "today". The line then passed for a header.

**Fix.** Each number must fill a place of its own in one date, time of day and zone, and the line may have only the punctuation of times.

**Test.** `test_a_message_of_three_numbers_is_embedded`.

**Cost.** A time in an unusual form, such as `10.30 am`, is embedded.
