# Around the scan

A small search's cost has no large part, so three things that touch all of it were changed.
Freed blocks of memory are handed out again while they are in the cache, searches pay for merging small segments, and a matter's documents are found without the general filter.
