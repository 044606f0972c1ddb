# A full disk stayed full while a discarded clone was listed

**Found by.** The known issues of 0.8.0. A tester showed it on real servers.

**How it showed.** A server kept its expired journal, and stayed out of service, for as long as any listed server was away.

**Cause.** Before a trim, a server pulls all that most voters show. A full disk cannot pull, so it trimmed only what every server held.

**Fix.** It also trims what so many voters hold that any majority shares two with them. Whatever an absent server has trimmed, two servers then hold both parts, and one of them may die.
A bare majority would not do. In `twoServersThatTrimWithOneVoterInTurnStillConvergeWhenItDies`, only the pull lets the two converge. So it still waits while one of three voters, or two of five, are down and not replaced.

**Test.** In `TrimHistoriesTest`, `aFullServerTrimsWhatTheVotersHoldThoughADiscardedCloneIsListed`. The test that a full server keeps what one absent voter of five lacks now has two absent.
