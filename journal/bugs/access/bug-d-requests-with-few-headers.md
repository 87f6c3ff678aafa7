# D: HTTP/2 requests with few headers were counted too low

**How it showed.** `test_the_http2_requests_of_all_connections_share_one_bound` failed now and then: its node of 128 MiB reached 125 to 133.

**The cause.** A waiting search with one header counted as little more than 16 KiB and held 17.5. So 5,000 of them fitted in [the room](bug-d-headers-with-a-key.md) for 4,096.

**The fix.** Each request counts as at least 19.5 KiB. The test is unchanged.

**The cost.** A small node takes 4,200 such requests at once, and not 5,000.
