# An imported member with an option was not found

**Found by.** A model, reading the code.

**How it showed.** `(member=DN)` missed an imported `member;lang-de`.

**Cause.** It was stored as a plain attribute, which no member index covers.

**Fix.** An import takes it as `member`. One that an earlier release imported stays as it is.

**Test.** `LoaderTest.aMemberWithAnOptionIsAMember`.
