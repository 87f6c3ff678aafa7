# F: the backlog of a short stall was shed

**How it showed.** 74805ff had cut the admission model's runs from 30 s to 15. At 30 s, `the_backlog_of_a_stall_is_served` had 0.23% refused.

**The cause.** Only a pause of a whole goal counted as a stall. The backlog of a shorter one, followed by a burst, was taken for an overload.

**The fix.** A pause of 0.4 goals counts too, if over ten searches would usually have ended in it. The runs last 30 s again, with the same seed and limits.

**The test.** `the_backlog_of_a_stall_is_served`. Of three other seeds, two each fail one other test that allows no refusal at all, with or without this change.

**The cost.** After such a pause, an overload can take up to four goals longer to be shed. The model's tests take twice as long.
