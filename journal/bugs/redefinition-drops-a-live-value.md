# A new equality rule made a saved value vanish

**Found by** a model, testing clients and schema changes on real servers.

**How it showed.** A case-exact attribute had `icu` and `ICU`, and `icu` was deleted. Once the attribute was redefined to ignore case, `ICU` was gone too.

**Cause.** A removal [ends other spellings](later-delete-loses-to-other-spelling.md) of its value, and old removals were judged by the present rule.

**Fix.** An attribute type knows when its definition, or a supertype's, was written. Only a later removal ends other spellings, and none does while there is no definition. Doing that for built-in attributes alone would have brought the older bug back for the others.

**Test.** `OwnSchemaTest.anEarlierDeleteEndsNoValueThatANewRuleMakesEqual` and `norOnceTheDefinitionIsDeleted`.

**Left.** If one site deleted a value after another had written it in another spelling, any later redefinition of that attribute shows that spelling again, as 0.4.0 always did. This was not tested.
