# A read-only server was sent a secret that had once been plain

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** An attribute was loaded and then made a secret while one read-only server was off. That server got the values in clear, and kept them.
- **Cause:** The source kept the changes as it had redacted them for another follower, under the old schema. Its seeds and the layers that it had offered had the same flaw. The follower looked only at the schema after each step, so it missed an attribute that was plain within one.
- **Fix:** A change of schema drops the redacted changes and layers, and every seed that shows what is now withheld. A follower also redacts the changes that it gets, and fetches a new copy if that would remove a secret's value. That costs it a second decoding of each change.
- **Test:** `SecretsTest.whatWasSentToOneWhileItWasPlainReachesNoOtherOnceItIsASecret`.
