# Searches missed a member with an unusual name, and one with an option

**Found by.** A model, testing clients and connectors on real servers.

**How it showed.** `(memberOf=GROUP)` missed a text member whose name holds J and U+030C, and `(member=DN)` missed a `member;lang-de`.

**Cause.** The first was looked up by parsing its normal form, which changes when it is normalised again. The second was stored as a plain attribute, which no member index covers.

**Fix.** Text is resolved from the value as it was written. A write that gives a member an option is refused with (17).

**Test.** `NamedValuesTest.aTextMemberIsFoundThoughItsNormalFormIsNotStable`, and `NamedValuesTest.aMemberWithAnOptionIsRefused`.
