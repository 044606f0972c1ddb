# `undo` brings back a member with the author's end

**Found by** the model's seed 85, after new roles had changed what each seed draws.

**How it showed.** An author removes a `uniqueMember`, adds the same person as a `member` with an end, and removes that too. `undo` exits 0 and the person is back, but leaves again at the author's end.

**Cause.** A removed member's end stays stored and unseen, and the write that begins a new membership takes it away. An undo's write has the lowest version that beats the member's own removal, so that it loses to others' later writes. The end was newer than that, and outlived its removal.
An end that another server set just after the member's removal does the same.

**Fix.** A write that brings members back also passes the versions of their stored ends.

**Test.** The histories `undo-brings-back-a-member-with-a-void-end` and `…-from-another-server`.

Seed 114 failed in the same run, and there the model was wrong. It expected a `password-reader` to see the password of an account that a role's group names by a value which gives no right. The servers protect such an account, which the manual now says.
