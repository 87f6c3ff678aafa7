# A client's first request could undo a later change

**How it showed.** A command released a hold, and the network held the request up. The hold was placed again, and the request then released it.

**Found by** a model that tested the core.

**Cause.** A client had no position until its first answer, and so sent none. The console never sent one.

**Fix.** The first position is 0. A node refuses that wherever something could be undone, and the client that is still waiting sends the request again with the position from the refusal. That is in the body too, so a gateway that drops the answer's headers needs no undated try.

**Test.** `test_a_clients_first_request_undoes_nothing` and `test_a_clients_first_request_succeeds_although_the_answers_lose_their_headers`.

**Cost.** Such a first request is sent twice, and the audit log and the metrics show its refusal.
