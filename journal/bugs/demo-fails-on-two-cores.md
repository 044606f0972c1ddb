# The demo failed sign-ins on two cores

**Found by** a model, running the tests on two cores.

**How it showed.** Five servers and the load shared two cores. No server refused a sign-in, but the clients gave up after waiting 15 s for a session: 4,355 of them in one run.

**Cause.** The optimising compilers took about a third of the processor time. The lab used the quick compiler alone only from two servers a core, so the first three servers did not get it.

**Fix.** The lab does so as soon as the servers outnumber the cores. The test and its load are unchanged. With the host's load near 25, two runs failed no sign-in, and the slowest took 4 s. With its load near 55, one of two runs still failed 1,361. So the margin is thin, and the known issue stays. `known-issues/too-few-cores-fail-sign-ins.py` shows it on one core.

**Test.** `DemoTest`, under `taskset` with two cores.
