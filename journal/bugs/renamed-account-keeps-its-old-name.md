# A renamed account kept its old name

**Found by** a model, by comparing real servers with Samba.

**How it showed.** After Ann Lee became Ann Ng, `name` stayed "Ann Lee", and a filter on that still found her.

**Cause.** The import stores `name` as an ordinary value.

**Fix.** A rename replaces a stored `name` that equals the old RDN's value, in the same change. So of two renames across a cut, one gives both. A view was the other choice, but `name` is the supertype of `cn` and `sn` in every directory.

**Test.** `DomainEntriesTest.aStoredNameFollowsARename`.
