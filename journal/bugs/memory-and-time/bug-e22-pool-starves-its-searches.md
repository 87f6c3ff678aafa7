# E22: a pool of clients starved its own searches

**How it showed.** With nearly a goal's work in flight, some searches waited five goals and were refused, while hundreds of later ones were answered.

**The cause.** An overdue search was passed until no other waited, and a pool sends a new search for each answer.

**The fix.** A search is passed only until it has waited 1.5 goals. Once that has happened, a backlog that can be served within the goal is served
in order. Two simpler rules failed the model: passing for only one goal, and never passing while the backlog fits. Both serve too few in
time just above the highest rate.

**The test.** `a_pool_of_clients_starves_none_of_its_searches` in `scheduler/src/admission/clients.rs`.

**The cost.** When a pool begins, a few of its searches take up to about 2.5 goals.
