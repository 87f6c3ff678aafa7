# A write across a split extended the wrong scope's chain

**How it showed.** In seeds 170021086 and 170097071 of `splits`, a scope's hash chains were not those of its writes. No package of that matter could have verified afterwards.

**Cause.** After looking up its ids' homes, a coordinator rules out the rivals that it knows, and dates the look-up to the newest write. It asked the queues of the shards in which it had looked.
If a split had replaced those meanwhile, their queues lacked every later write, so a move to another scope went unseen.

**Cure.** The look-up is dated forward only if its shards still serve.

**Test.** `a_write_whose_homes_were_looked_up_before_a_split_extends_the_right_scopes`
