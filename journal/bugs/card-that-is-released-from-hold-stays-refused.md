# A card that was released from hold stayed refused

**Found by** a model, testing real servers after reading the code.

**How it showed.** An authority put a card on hold, and released it in a delta list. With both lists in the rule, or the delta alone, the card was refused.

**Cause.** Every entry of a list counted as a revocation, whatever its reason.

**Fix.** A hold and a release are kept with the date and number of their list, and the later one counts. A tie leaves the hold, and no release ends a real revocation. Refusing delta lists would have been shorter, but they already revoked rightly, and somebody may rely on that.

**Test.** `CertificateTrustTest.onlyALaterListReleasesACardAndOnlyFromAHold`.
