# Without direct IO, a part that a failed sync had dropped passed for stored

**How it showed.** A start checks each part on the device. On a file system that refuses direct IO, that check read the page cache, where Linux leaves the pages of a failed sync.

**Found by** a model that read the journal. It was not staged with whole nodes, for lack of such a file system on a failing device.

**Cause.** `read_uncached` fell back to an ordinary read.

**Fix.** It first has the kernel drop the range's pages. Those of a failed sync count as clean, so they go too.

**Test.** `without_direct_io_a_read_still_comes_from_the_device`

**Cost.** On such a file system, the scrub drops the cached pages that it reads, unless they are mapped. A file system with a cache of its own may ignore the request.
