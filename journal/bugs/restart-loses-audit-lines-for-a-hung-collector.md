# A restart lost audit lines for a hung collector

**Found by.** A model, following the manual on real servers.

**How it showed.** Twenty lines that lay in a frozen rsyslog's socket were never sent again.

**Cause.** The bookmark on the disk passed any line that was 10 s old.

**Fix.** It passes only lines that [the collector has read](../confirming-syslog.md).

**Test.** `AuditSyslogTest`.
