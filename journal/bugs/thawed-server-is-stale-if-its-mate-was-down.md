# A thawed server was stale if its mate had been down

**Found by.** A model, in testing of sites and leases on unchanged 0.4.0 servers.

**How it showed.** One server of two was stopped, and the other then paused. The first came back and saved writes. The second thawed and accepted an old password.

**Cause.** It took the missing link for proof that its mate was still dead.

**Fix.** Under [the rule](../one-rule-for-leases.md), a long pause voids failed dials and excuses alike, and only a fresh dial or 400 ms of silence sets a server
apart, after which the reader catches up.

**Test.** `ExcuseHistoriesTest.aThawedServerShowsTheWritesOfAMateThatWasDownWhenItFroze`.
