# Follow refused a server with a Kerberos policy

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** Every run ended with "the password policy is new".

**Cause.** It loaded only `pwdPolicy` entries, and the import's rules know more kinds.

**Fix.** `LiveImport.POLICIES` is made from the same signs as those rules. A policy that changes starts another comparison.

**Test.** `LiveImportTest`
