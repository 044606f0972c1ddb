# An Enable and a Disable at once disagreed

**Found by** a model, testing real servers after reading the code.

**How it showed.** Two workers pressed the two at one instant. In 35 of 40 turns one was told "Disabled." of an account that signed in, or "not disabled" of one that was.

**Cause.** Enable checked the page's state, and then wrote with no condition. Unlock did the same, and so could lift a permanent lock that had just been set. Enable then read the account again, and took a new disable for another kind of bar.

**Fix.** Both write only if the account is in the state that they read, as Reset does. A disable that arrives afterwards is named as one.
That left 3 turns in 40: a Disable on another server was stamped just before the Enable, and lost to it unseen. So the Disable of an account that is disabled already goes to the owner too, and is made locally if the owner does not settle it. Sending every Disable there made the first one after a cut take 10 s.

**Test.** `DeskActionsTest.aBarThatIsSetWhileTheLiftWaitsStays`.
