# E: many large searches at once passed the memory limit

**How it showed.** With twelve searches whose `related` values take 41 MB each, nodes of 512 MiB reached up to 589 for a moment.

**The cause.** A frame was reserved only once it had arrived, been joined from its pieces and been decoded. That was the rest of [E8](bug-e8-search-memory.md).

**A first try.** With a crowd of such searches at 85% of the limit, nodes had reached 596 MiB. So if more than two searches each hold a 32nd of the limit, they stop at 60%.
A link also kept buffers as large as its largest frame, until frames were sent in pieces. That was not enough.

**The fix.** The first piece says how long its frame is. The transport asks `Handler::room_for_frame` for twice that, and gathers the pieces in one
buffer, or throws them away. The start of a refused frame names its round (`search/src/large_frames.rs`). A request is then refused for all
its shards, so other replicas are asked. A reply, or a frame that a relay has no room for, ends its search as `overloaded`. A frame whose
next piece takes 10 s counts as lost, so that a paused sender keeps no memory.
In eight rounds of those twelve searches the fullest node reached 402 to 473 MiB, against 435 to 556 with 0.3.0. About as many were served: 25 against 28 of 96.

**The test.** `a_frame_that_a_node_has_no_room_for_is_refused_before_it_arrives`, which now looks at what the node takes in, since the sender still sends it.
More are in `node/tests/searches/large_frames.rs` and `transport/src/stream.rs`.

**The cost.** A field of the batch and two frames are new. They need no version, since an older node skips them and sees a lost frame. Its own frames
name no length, so they arrive unreserved until it is upgraded. A refused frame still crosses the network. A relay without room now fails a large search.
