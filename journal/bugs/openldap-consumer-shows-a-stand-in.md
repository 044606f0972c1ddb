# An OpenLDAP consumer showed an entry that never existed

**Found by** a model's CI run, where `OpenLdapConsumerTest.randomChangesWithRestarts` failed once. Another model found the cause in slapd 2.5.13's source, and by cutting rounds short at random messages.

**How it showed.** The consumer kept `ou=n2,cn=UUID,dc=fernwood,dc=example` for good. It had a random `entryUUID` and no `objectClass`.

**Cause.** It was a stand-in, which [clears a name](../change-feed.md#an-order-that-openldap-can-apply) and should be hidden as glue. It lost its class in three steps.

1. The name's holder was a deleted entry that still had children, which OpenLDAP had made glue of the classes `top` and `glue`. The stand-in replaced only `objectClass`, which moved that attribute to the end of the stored entry.
2. OpenLDAP compares attributes in their order. At the stand-in's move it found `structuralObjectClass` earlier than in our message, and wrote it again. It left `objectClass` alone.
3. A write of `structuralObjectClass: glue` erases all user attributes, `objectClass` too.

The end of the round deletes the stand-in. If the consumer was killed before that, no later round knew of it.

The first guess was a missed delete of a real child below a parked entry, but the `entryUUID` was not one of ours. A first test cut a swap of two names after every message, and passed: its holders were live entries.

**Fix.** Glue is sent with `structuralObjectClass` first. OpenLDAP writes the first attribute only if it differs, and then the holder was no glue, so it writes `objectClass` too.

**Test.** `OpenLdapConsumerTest.aRoundThatIsCutAfterAnyMessageLeavesNothingInSight` cuts a real slapd's connection after each message of such a round in turn. Without the fix it fails with the same extra entry.

**Cost.** None. A round that is cut short still leaves its hidden glue, until the next whole result.
