# `recover` wrote one attribute's values into another

**Found by** a model, trying to break the fix that follows a renamed attribute, on real servers. That fix had brought the bug in.

**How it showed.** Two sites defined `pay` and `room` with one OID. `pay` was deleted to settle that. `recover` then wrote a pay into `room`.

**Cause.** Whatever had the OID now counted as the same attribute.

**Fix.** An OID is not followed to an attribute that the backup has separately. That one is left as it is, and reported. The first try looked for an OID that two of the backup's attributes share. It passed its unit test and failed the script, because the later of two such definitions holds under a substitute OID.

**Test.** `RenamedAttributesTest`.
