# `follow` compared for ever, and copied nothing below a glue entry

**Found by** a model, trying to break `follow` against a real slapd.

**How it showed.** The old server had a glue entry, as its own replication leaves for a missing parent. `follow --once` never ended and printed nothing, and a new password below the glue never arrived.

**Cause.** The parent was read without ManageDsaIT, which hides glue. A parent that cannot be read was taken for a renamed one, which starts a new comparison. A parent that an access rule hides did the same.

**Fix.** Parents are read as stored. One that still cannot be read counts as renamed only if its child has left the name too.

**Test.** `FollowTest.entriesBelowGlueOrAParentThatItCannotReadAreCopied`.
