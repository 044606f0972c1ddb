# Memberships told of audited attributes, and left no line

**Found by** a model, reading the code. No release had it.

**How it showed.** Under a rule on `member`, a read of `memberOf` left no line. Nor did listing a dynamic group whose URL tests an audited attribute or a secret.

**Cause.** The audit judged only the attribute that the request named.

**Fix.** [A membership counts as a read of all that it rests on](../audited-reads.md#memberships-and-the-rescues).

**Test.** `AuditedMembershipsTest`.
