# The status hid a read-only server's troubles

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** With an ended certificate and an audit log that was not sent, `status --check` passed and named nothing.
- **Cause:** A follower told its source only its state and settings.
- **Fix:** Its polls carry its alarms and warnings.
- **Test:** `ReportsTest.itsTroubles`, `ReadOnlySurveyTest`, and on real servers `ReadOnlyTest.theStatusNamesItsUnsentAuditLogAndFailsForItsEndedCertificate`.
