# The help desk's page lacks a person's dynamic groups

**Found by** a model, in black-box testing of real servers.

**How it showed.** Her `memberOf` named a dynamic group, and her page did not. Remove said that she had left one that was also a `posixGroup`.

**Cause.** `DeskView.groupsOf` searched only stored members.

**Fix.** It searches as an LDAP client does. Remove takes out what the group stores, and fails with the reason if the URL still finds her.

**Test.** `DeskActionsTest.aDynamicGroupIsListedAndCannotBeLeft`.
