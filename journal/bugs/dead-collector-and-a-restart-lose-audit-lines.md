# A dead collector and a restart lost audit lines

**Found by.** A model, following the manual on real servers.

**How it showed.** Twenty lines sent to a machine without power never arrived, and nothing warned.

**Cause.** A line counted as delivered 10 s after it entered the socket.

**Fix.** It counts only once [the collector has answered a close](../confirming-syslog.md). One that does not is a warning.

**Test.** `AuditSyslogTest`, `CollectorTest`.
