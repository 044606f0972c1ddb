# Replacing late members loaded every photo

**Found by.** A model, testing clients on real servers with a heap of 512 MB.

**How it showed.** A group was added before its 2,500 people, who had a photo of 250 KB each. Replacing `member` with the same list ran the server out of memory.

**Cause.** `StoredMembers.compare` listed every member that was stored as text, and each one's `Referent` held its whole entry.

**Fix.** A `Referent` holds the ID, which also fixed [reading a role](reading-a-role-loads-every-occupants-photo.md).

**Test.** `SmallHeapTest`, with `OWNERS_WITH_PHOTOS`, shows that a `Referent` holds no entry. It does not replace members.
