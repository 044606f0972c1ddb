# An OpenLDAP consumer lost its cookie, and then ignored changes

**Found by** a model, cutting a real slapd's rounds short at random messages and restarting it, with whole results among the rounds.

**How it showed.** After a restart slapd asked without a cookie. It then dropped edits and renames as "older than ours", and kept deleted entries. A further search seldom mended that.

**Cause.** OpenLDAP stores its cookie in the top entry, and a write of that entry can delete it until the next cookie comes. Every whole result writes that entry first.
A consumer without a cookie is taken to be empty, so its change numbers start again from the server's clock. Here its entries were seconds ahead of that, because each search moves them on by half a second and the searches came faster.
A server whose clock is behind would do the same. By the code, a consumer with a filter would also not be told of its leavers.

**Fix.** The top entry's message carries the cookie that the consumer holds. A message of its own would not do: it makes OpenLDAP forget which entries have been present.

**Test.** `OpenLdapConsumerTest.aWriteOfTheTopEntryKeepsTheCookie`. A first version passed without the fix, because an edit that adds an attribute happens to keep the cookie.
The random cuts left a wrong copy after 34 of 497 finished searches in one run before, and after none of 1,151 in three runs after.

**Cost.** A cookie more with each write of the top entry. OpenLDAP stores the entry and the cookie in two steps, so a kill between those can still lose it. We did not see that happen.
