# A new description brought back a deleted value

**Found by** a model, trying to break the fix for changed definitions on real servers. That fix had brought the bug in.

**How it showed.** Across a cut, one site added `Vault`, and the other later added and deleted `vault`. After the heal it was gone, until the definition's `DESC` was changed.

**Cause.** A removal ended other spellings only if it was later than the definition's text.

**Fix.** It must be later than the last change of the equality rule, which is read from [the removed definitions](../former-definitions.md). That also covers an import's stand-in that comes back: it had let a case-exact delete end another value.

**Test.** `OwnSchemaTest.aValueThatWasDeletedInAnotherSpellingStaysAwayWhileTheRuleIsTheSame` and `noSeriesOfDefinitionsLetsAnEarlierDeleteEndAnotherValue`.

**Cost.** `cn=schema` keeps up to 256 KiB of removed definitions, where it kept 4 KiB.

**Left.** A change of the equality rule still shows such a spelling again, as 0.4.0 always did: `OpenBugEditsTest`.
