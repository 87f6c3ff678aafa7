# E18: a frame that took over three seconds never arrived

**How it showed.** At 10 Mbit/s, a saved document of 5 MB could not be read through another node. A large request fared the same.

**The cause.** The answers to probes queue behind a large frame, so its sender counted as silent and was given up, every time.

**The fix.** From version 4 on, a frame of over 256 KiB travels in pieces of 64 KiB. A batch says whether more is waiting behind it, and is then
answered with a receipt. So both ends know that a backlog is moving, and a round forgives the quiet of a node whose link has moved one within the
last second (`Network::is_moving_backlog`, `Dispatch::excuse`). Frames keep their order, because a probe's answer must not overtake an ending.

**The test.** `tests/test_slow_links.py`, for an answer and for a request, and `both_ends_see_a_large_frame_move_and_it_arrives_whole_and_in_order`.

**The cost.** A large frame is copied once more. A node that falls silent in the middle of a backlog is given up a second later. Below version 4,
frames are not split. A frame that takes seconds through a relay still fails that attempt, and has to get through by the direct route that is tried later.
