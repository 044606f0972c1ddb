# A cut-off read-only server kept the password of an ended member

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** It signed a locum in for as long as the cut lasted, though it showed her membership as over.
- **Cause:** Only a source applied the rule of what may be held.
- **Fix:** Without a source, the server applies that same rule to its copy every 30 s.
- **Test:** `SecretsTest.aPasswordWhoseTimeRunsOutInACutIsErased`.
