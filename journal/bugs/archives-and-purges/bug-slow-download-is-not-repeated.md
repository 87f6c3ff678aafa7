# A slow download from S3 was not repeated

**How it showed.** One lost connection after two minutes made `restore` fail, and `check-archive` call the file damaged.

**Found by** a model that tested the archives.

**Cause.** The library counts the time for its retries from the first try.

**Fix.** A download that breaks off after some progress goes on from there, on condition that the object is the same.

**Test.** `a_download_that_breaks_off_goes_on_from_there`.
