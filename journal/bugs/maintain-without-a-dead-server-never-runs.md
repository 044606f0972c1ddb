# `maintain --without` never ran with a dead server

**Found by.** A model, following the manual on real servers.

**How it showed.** It waited for the dead server's site-mates to be healthy, and exited 1.

**Cause.** Only the dead server's own report was excused, and not that its mates miss it.

**Fix.** `ServerReport.healthyWithout` excuses both.

**Test.** `MaintainTest.aLiveRunIsNotResumedAndADeadServerCanBeLeftOut`.
