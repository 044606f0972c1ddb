# A new clone waited for a discarded one

**Found by.** A tester, on real servers of 0.8.0.

**How it showed.** Two clones were thrown away, and a third got the address of one. It stayed closed until the other had expired, an hour later.

**Cause.** Young clones witness each other, and a gate asks every witness that its address has had. It spared only expired ones, though the reason holds for any mate that is no member: a group of the site has all that a client was told.
The address's old entry also said whether its next server was a clone. So a clone at a retired server's address never expired, and a real server at an expired clone's did.

**Fix.** A disk that has never served at a clone's address spares the clones that are no members. A server that follows one which has left goes by its own disk.

**Test.** In `ExpiryHistoriesTest`, `norDoesItWaitUntilTheyExpire` and `anAddressThatWasLeftDoesNotSayWhetherItsNextServerIsAClone`.
