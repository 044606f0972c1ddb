# A read-only server showed some values of an undefined attribute

**Found by** a fault test on real servers.

**How it showed.** After an attribute's definition was deleted, an administrator saw a value of it in one read and not in another.

**Cause.** A source withholds such an attribute, since it may have been a secret. The copy kept the values that it already had, and showed each until a write or a new copy blanked it.

**Fix.** A read-only server shows such an attribute to nobody, as with a secret. Full servers show both to administrators alone.
Sending the values instead would need a record of which deleted definitions were secrets, which the schema does not keep. Erasing the old ones would cost a whole new copy, for values that were no secret.

**Test.** `SecretsTest.anAttributeWithoutItsDefinitionShowsToNobodyUntilThatIsBack`
