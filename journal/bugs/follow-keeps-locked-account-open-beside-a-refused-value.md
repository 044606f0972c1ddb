# Follow kept a locked account open beside a refused value

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** An account whose new `uidNumber` was refused got neither its lock nor its new password.

**Cause.** All of an entry's differences went in one modify.

**Fix.** After a refusal that a value can cause, each attribute is written by itself. The password stays with the operational attributes, so that no lock is lifted ahead of a new password.

**Test.** `FollowTest.numbersAreSwappedAndARefusedOneHoldsUpNothingElse`.

**Cost.** An entry that is listed as refused can hold a mix of old and new attributes.
