# A password policy whose class was stored as an OID was ignored

**Found by** a model, reading the code. It was then shown in a test on a real store.

**How it showed.** The policy's members got the general policy.

**Cause.** The class was compared with its name alone.

**Fix.** It is looked up in the schema, as a read rule's is.

**Test.** `PoliciesTest.aPolicyHoldsThoughAnImportGaveItsClassByOid`.
