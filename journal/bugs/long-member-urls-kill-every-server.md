# Long member URLs kill every server

**Found** by a model that read the code for memory with no bound, and tried it on real servers. A hundred dynamic groups with filters of 50,000 terms were saved. Every server ran out of heap at its next search, whatever that asked for, and again after each restart.

**Cause.** Asking whether there is any dynamic group compiled all their URLs, on each thread that asked, and kept them. No write bounded them.

**Fix.** A URL holds at most 256 KiB, and all together 4 MiB, which is 40,000 ordinary ones (`UrlLimits`). A term that stands for many attributes counts for each.

That check cannot be the only guard, since two sites can each fill the limit, and imports, undeletes and older data go round it. So a group's URLs are compiled only when a read needs its members, by one thread at a time, and are held softly.
A group that is too long to compile in the heap at all makes such reads fail with its name. Leaving it out was rejected, since a group that denies access would then admit everyone.

A search that names dynamic groups gets their filters added to its plan, which also had no bound. Past 256 KiB of them it scans its scope.

**Tests.** `DynamicGroupsTest.eachUrlAndTheirSumAreBounded`, and `LongUrlsTest`, whose servers import far more than the limit.
