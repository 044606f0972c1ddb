# A recover stripped the parameters of a token that it kept

**Found by:** a model, testing real servers after reading the code.

**How it showed:** a SHA-256 token that was enrolled after the backup kept its secret and lost its algorithm, so its codes were refused.

**Cause:** the parameters counted as plain attributes.

**Fix:** they stay if the entry's secret is not the backup's. With the same secret they still go back.

**Test:** `RecoveryTest.aTokensParametersGoBackOnlyIfItHasTheBackupsSecret`.
