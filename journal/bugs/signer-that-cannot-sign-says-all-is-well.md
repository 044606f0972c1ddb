# A signer that could not sign said that all was well

**Found by.** A model, following the manual on real servers.

**How it showed.** Its authority lay in the directory that the systemd unit hides. That showed only when a clone stayed unready.

**Cause.** The setting was read only at a request.

**Fix.** The start logs it and the status raises an alarm, also for an authority that has been replaced. The manual names a place that the service can read.

**Test.** `CloneCertificateTest.itIsNotReadyUntilAServerWithTheAuthorityHasSignedForIt`.
