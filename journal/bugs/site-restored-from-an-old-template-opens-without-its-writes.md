# A site that was restored from an old template opened without its writes

**Found by** a model, testing real servers after reading the code.

**How it showed.** The three servers of a site got a template from before the second site existed, and started with the WAN down. They opened, and signed in a user whose delete was saved in both sites.

**Cause.** The template knew of no other site to ask. Only the rule that somebody must not have been reverted could have held the servers back, and it [did not count another server's disk as reverted](servers-restored-from-another-image-sign-in-deleted-users.md).

**Fix.** It does now. The site stays closed until the other site reaches it.

**Test.** `CopyHistoriesTest.serversThatAllGetOneTemplateWaitForAnOperator`.
