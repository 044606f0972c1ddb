# A revert to before a readmission closed a pair

**Found by** a model, testing reverts on real servers.

**How it showed.** The reverted server refused its only peer as removed, so it never heard of the readmission.

**Cause.** A link was judged by the reverted disk's roster alone.

**Fix.** A server that is told of a removal which it knows to be out of date answers with its later version. The other admits it for the rest of that run, and fetches the readmission. A later removal has a higher version still. It costs one more dial, and needs format 5. A version in every greeting would spare that dial, but would change the greeting for one rare case.

**Test.** `DismissalHistoriesTest.aServerThatIsRevertedToBeforeAReadmissionHearsOfItFromTheReadmittedOne`, and `anEarlierReadmissionDoesNotOutweighASecondRemoval`
