# Tests gave up a port before their server had bound it

**Found by** the CI, once.

**How it showed.** All 24 tests of `tests/test_s3.py` failed in their setup. The fixture had seen its store answer, and the bucket's request then found the port closed.

**Cause.** The fixture asked the kernel for a port, closed it, and started moto, which takes seconds to bind it. Meanwhile the kernel can give that port to another test's server. That server answers the fixture's probe, moto fails to bind, and the port closes when the other test ends. This explains the failure but isn't proved: the fixture threw moto's errors away, and the failure has not repeated.

**Fix.** The port stays bound, without listening, until the server has ended. Of 200,000 requests for any port, 28 got a port that had been given up, and none got one that was held. `test_slow_links.py` and `an_archive_can_live_on_s3` had the same mistake. The fixture now lets moto's errors through.

**Test.** `test_a_reserved_port_stays_taken_until_its_server_binds_it`.
