# A keytab with SHA-2 keys closed the connection

**Found by** a model, testing real servers after reading the code.

**How it showed.** Writing a keytab with the AES keys of RFC 8009 ended in a NullPointerException, with no answer.

**Cause.** Kerby gives a null key for a type that it does not know.

**Fix.** `ServiceKeytab` reads the file itself. See [the design](../certificates-and-keytabs.md).

**Test.** `ServiceKeytabTest`
