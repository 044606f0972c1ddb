# The help desk's page keeps a password that has been replaced

**Found by** a model, using the page.

**How it showed.** A worker reset a password, and someone else then set another. The first stayed on her page as if it worked.

**Cause.** The page never asked again, and had nothing by which to tell its own password from a later one.

**Fix.** A reset answers with a digest of its write's stamp. While the password is shown, the page compares that with the account's every two seconds.

**Test.** `HelpDeskTest.sheIsFoundUnlockedResetGroupedAndUndeleted` and `DeskRightsTest.aResetNamesTheStateThatOnlyItsOwnPasswordHas`.
