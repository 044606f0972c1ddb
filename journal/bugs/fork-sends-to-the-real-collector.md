# A fork kept the real cluster's collector

**Found by.** A model, reading the manual.

**How it showed.** The manual unset `audit-syslog` only after the copy had started.

**Cause.** The setting is an entry, and a fork keeps every entry.

**Fix.** `fork` journals a change that unsets it, and refuses a configuration file that sets it. It still leaves the old credentials to the operator: their directory may be shared with real servers, or hold the only copy of the authority.

**Test.** `BackupTest`, in its test of a fork on a removed server's host.
