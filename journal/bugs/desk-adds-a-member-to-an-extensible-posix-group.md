# The help desk's page adds a `member` to a group that goes by `memberUid`

**Found by** a model, in a test of the page for owners.

**How it showed.** A `posixGroup` was also an `extensibleObject`, so that it could have an `owner`. Add reported success, and the person was not in its `memberUid`.

**Cause.** The page took the first attribute of members that any class allowed, and `extensibleObject` allows them all.

**Fix.** Attributes that a class names come first. Any other counts only if the entry has it.

**Test.** `DeskRightsTest.anExtensibleGroupIsJoinedInTheWayOfItsOwnClass`.
