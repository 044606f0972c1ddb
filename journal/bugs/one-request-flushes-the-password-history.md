# One request flushed the password history

**Found by** a model, reading the code. A unit test confirmed it.

**How it showed.** Under `pwdMinAge`, an owner set several passwords in one modify. Each entered the history, so the old one dropped out and could be chosen again after one wait.

**Cause.** The minimum age was checked once for the request, and not for each password.

**Fix.** Under a minimum age, an owner's request may set only one password.

**Test.** `PasswordStateTest.oneRequestSetsOnlyOnePasswordUnderAMinimumAge`.
