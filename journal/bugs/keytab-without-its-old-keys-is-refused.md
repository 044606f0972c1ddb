# A keytab without its old keys was refused

**Found by** a model, testing real servers after reading the code.

**How it showed.** After `kadmin ktremove`, the keytab's write got constraintViolation (19).

**Cause.** A removed key leaves a hole with a negative length, which Kerby cannot read.

**Fix.** `ServiceKeytab` reads the file itself, and skips holes. See [the design](../certificates-and-keytabs.md).

**Test.** `ServiceKeytabTest.holesAreSkippedAndSha2KeysAreKept`
