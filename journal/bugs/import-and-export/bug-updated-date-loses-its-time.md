# `Last Updated Date` lost its time

**How it showed.** It was stored as midnight beside `Last Updated Time`.

**Found by** a model that tested the clients.

**Cause.** The first `date` was taken out of the name, which is that in `updated`.

**Fix.** Each occurrence is tried, also of `time`.

**Test.** `test_a_date_gets_its_time_whatever_its_event_is_called`.
