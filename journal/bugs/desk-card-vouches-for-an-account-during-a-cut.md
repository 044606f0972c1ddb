# During a cut, an account's card says that nothing bars it

**Found by** a model, using the page.

**How it showed.** Another site had barred the account. The card said "Nothing keeps this account from signing in", with no warning.

**Cause.** Only the history waited for the other sites, and said if one was away.

**Fix.** The cards of a person and of a group wait in the same way, and carry the same warning.

**Test.** `HelpDeskTest.duringACutThePageVouchesForNothing`.
