# The upgrade's rehearsal failed if a site was slow to start

**Found by** a run on a machine that was far short of processor time. The fault was the test's.

**How it showed.** The rehearsal upgrades one of two sites at once, under load. Every promise held, but two writes were saved alone, which fails any run of the benchmark.

**Cause.** The site was down for over 5 s, and the other must then save alone.

**Fix.** The rehearsal times that step. Only if it took 5 s or more may writes be saved alone, and all other verdicts must hold as before. The step that upgrades one server at a time allows none.

**Test.** `scripts/check-upgrade`
