# A certificate of a week stopped all maintenance

**Found by.** A model, following the manual on real servers.

**How it showed.** A new certificate raised the alarm of its end, so `status --check` and `maintain` failed for good.

**Cause.** The alarm and the alert used a plain number of days. Only the renewal allowed for a short life.

**Fix.** All three wait for the last third of its life. A new metric gives its start.

**Test.** `CloneCertificateTest.aCertificateOfARemovedServerIsForOthersAndAShortLifeIsNoAlarm`, and `alerts-test.yml`.
