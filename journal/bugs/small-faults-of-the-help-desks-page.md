# Small faults of the help desk's page

**Found by** a model, by using the page in a browser as a help-desk worker would.

**How it showed.** A reset that a revert or a kill cut short was shown as failed. A right password was called wrong at the gate. An undelete gave two accounts one `uid`. A search missed a curly apostrophe, and Greek accents in a large directory. The next click wiped a new password.

**Cause.** Each case was left out: the page had one message for any request with no answer, and one for any refused sign-in. The search knew only Latin accents.

**Fix.** An action without an answer has an unknown outcome. The gate says why the help desk cannot sign in. An undelete looks for the `uid`. The search folds apostrophes and tries Greek and Cyrillic spellings. The password stays on the page.

**Test.** `DeskActionsTest.nobodyIsUndeletedWhoseUidIsTaken` and `eitherApostropheFindsAName`, `NameSearchTest` and `HelpDeskTest`. The two messages have no test.
