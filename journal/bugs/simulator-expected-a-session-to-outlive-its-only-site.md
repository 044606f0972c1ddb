# The simulator expected a session to outlive its only site

**Found by** a model, running random seeds. The mistake was the checker's.

**How it showed.** In one seed, every server of a cluster with one site was reverted, and an operator gave up the later writes. `ServiceGoesOn` failed because no server honoured the token of a session that had seen them. That refusal is right.

**Cause.** A session must outlive the loss of a whole site that has shown nothing which is not in another. If nothing was shown since the cluster last settled, that also held of an only site.

**Fix.** It holds only if a server of another site lives.

**Test.** `AllRevertedHistoriesTest.aSessionGoesWithWhatTheOperatorGivesUp`.
