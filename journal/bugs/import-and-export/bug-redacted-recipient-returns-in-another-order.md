# A redacted recipient came back in another order or case

**Found by** a model that tested the clients.

**How it showed.** After `to` had been cut from `a, counsel` to `a`, a load with `replace` was refused for the old list, but wrote `counsel, a` and `A, Counsel`.

**Cause.** An earlier list had one digest, of its bytes.

**Fix.** Each of its keywords also has one, and these and the gist of a text ignore case. None of them is stored.

**Test.** `test_a_redacted_recipient_stays_out_in_any_order_and_case`.

**Cost.** An overlay that puts back anyone whom an earlier one took out needs `--override`.
