# Most routes didn't count their unread answers

**How it showed.** 95 unread lists of 400 collections took a node of 256 MiB past 768 MiB. Unread answers of loads did the like.

**Found by.** A model that tested the guards and limits.

**Cause.** Only the handlers that called `ResponseMemory::send` were counted.

**Fix.** The middleware counts every other answer of over 16 KiB, so a new route can't forget it. A read or an error that finds no room becomes `overloaded`. A change that has succeeded is always
answered, by an overdraft, and while that is over a 64th of the limit no load begins. Lists of collections, keys and grants reserve first, and are encoded one item at a time.

**Test.** `test_unread_lists_of_collections_are_counted` and `test_unread_answers_of_loads_are_counted_and_no_load_is_refused_after_it_has_written`.

**Cost.** A client that leaves many large answers of loads unread gets everybody's loads refused on that node, until its connections time out.
