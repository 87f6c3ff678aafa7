# A pause that had long ended stopped a later import

**How it showed.** A search met `Retry-After: 1`. Eight minutes later an import gave up at a pause of 150 s, though it waits for ten minutes.

**Found by** a model that tested the clients.

**Cause.** Pauses were added up from the first, until the model next gave vectors.

**Fix.** A pause that begins over a minute after the last has ended begins a new count.

**Test.** `a_pause_that_ended_long_ago_does_not_count_towards_the_next`.

**Cost.** None.
