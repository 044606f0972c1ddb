# The owner took two writes that exclude each other

**Found by** a model, by reading a change and testing it on real servers.

**How it showed.** A delete under an assertion and a plain renewal both succeeded at the owner. So did two adds of one DN.

**Cause.** A check and its change are a ballot apart, and plain writes did not look at open intents.

**Fix.** A plain write waits for an intent that touches a name or place that it relies on. If the owner is cut off just then, it waits until the intent's client is answered. The intent of a tree delete or of a huge change can hold up every plain write in that way.

**Test.** `UnshownTest.aPlainWriteWaitsOnlyForAnIntentThatExcludesIt`.
