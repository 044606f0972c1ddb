# A new description brings back a deleted value

**Found by** a model, trying to break the fix for changed definitions on real servers.

**How it showed.** Across a cut, one site added `Vault`, and the other later added and deleted `vault`. After the heal it was gone, until the definition's `DESC` was changed.

**Cause.** By reading, `Spellings.endsOtherSpellings` ignores every removal that is older than the definition's text.

**Not fixed,** and it has no test yet. Only a change of the equality rule should count.
