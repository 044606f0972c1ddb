# A renamed attribute escaped its read rule

**Found by** a model, testing clients and schema changes on real servers.

**How it showed.** A rule hid `salary`. It became `( 'pay' 'salary' )` and then `pay`, and every account could read it.

**Cause.** A rule knows an attribute by a name, and nothing kept that name in the schema.

**Fix.** A change that takes a name or the OID from such an attribute is refused with (53). The rule cannot follow by itself, since it does not store the OID.

**Test.** `WriteEffectsTest.anAttributeThatAReadRuleHidesKeepsItsNames`.

**Left.** A rule that is added at the same time as the rename, as across a cut, names an attribute that no longer exists.
