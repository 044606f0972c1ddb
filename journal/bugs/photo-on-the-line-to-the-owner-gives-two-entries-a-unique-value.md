# A photo on the line to the owner gave two entries a unique value

**Found by.** A model, testing real servers after reading the code.

**How it showed.** While 6 MB crossed a line of 2 Mbit/s, an add behind the line and a later one at the owner both got one address.

**Cause.** The question to the owner was behind the photo. After 10 s without an answer, the server took the owner for out of reach.

**Fix.** `OwnerSearch.isCutOff` asks whether the owner and most voters are heard, not whether they have answered. If they are, the write is refused.

**Test.** `OwnersReachHistoriesTest.aServerBehindAFullLineDoesNotCheckByItself`.
