# The hour that comes twice was guessed

**How it showed.** With `--time-zone`, 1:30 on the night when summer time ends got its first reading.

**Found by** a model that tested the clients.

**Cause.** The library chooses that by default.

**Fix.** A cell is refused, and a message is named and gets no `sent`.

**Test.** `test_the_hour_that_comes_twice_is_not_guessed`.
