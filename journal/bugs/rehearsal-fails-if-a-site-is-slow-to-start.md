# The upgrade's rehearsal failed if a site was slow to start

**Found by** a run on a machine that was far short of processor time. The fault was the test's.

**How it showed.** The rehearsal upgrades one of two sites at once, under load. Every promise held, but two writes were saved alone, which fails any run of the benchmark.

**Cause.** The site was down for over 5 s, and the other must then save alone.

**Fix.** The rehearsal reads from the site's logs how long it was down. Only if that is 5 s or more may writes be saved alone, and no more of them than are sent in that time. All other verdicts must hold as before, and the step that upgrades one server at a time allows none.

A first form timed the commands, and allowed any number. A second reader found that too loose.

**Test.** `scripts/check-upgrade`
