# A restore left the hashes readable to all

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** After `restore`, the data directory had mode 755.

**Cause.** The command made its folders with the default mode.

**Fix.** It makes them for their owner alone, as a server does.

**Test.** `GuardsTest.aRestoredCopyIsPrivateAndItsForkTakesNoRealAuthority`
