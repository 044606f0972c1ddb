# An alias keeps the help desk from undeleting its person

**Found by** a model, in black-box testing of real servers.

**How it showed.** An alias `uid=ann` pointed to Ann. After her delete, Undelete was refused because another account had her `uid`. Release 0.6.0 had brought her back.

**Cause.** The check counted every entry with that `uid`.

**Fix.** It counts only accounts, as the page's search does.

**Test.** `DeskActionsTest.herAliasDoesNotKeepHerFromBeingUndeleted`.
