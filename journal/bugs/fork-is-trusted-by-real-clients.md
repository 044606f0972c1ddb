# Real clients trusted a fork

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** A fork into the old credentials' path had its certificate signed by the real authority.

**Cause.** Making credentials uses an authority that lies beside them, which is right for `init --keep-entries`.

**Fix.** A fork always makes its own authority, and keeps it under another name if one is there. We first refused such a place, which broke a documented way to fork.

**Test.** `GuardsTest.aRestoredCopyIsPrivateAndItsForkTakesNoRealAuthority`
