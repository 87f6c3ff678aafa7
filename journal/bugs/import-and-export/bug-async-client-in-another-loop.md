# `AsyncClient` failed in a fork

**Found by** a model that tested the clients.

**How it showed.** A client that had been used before a fork raised `Event loop is closed` in the child.

**Cause.** It kept one aiohttp session, which belongs to the event loop of its first use.

**Fix.** Each event loop gets its own session, so a second `asyncio.run` works too.

**Test.** `test_an_asynchronous_client_works_in_a_fork_and_in_another_event_loop`.
