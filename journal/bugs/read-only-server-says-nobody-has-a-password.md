# A read-only server said that nobody has a password

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** An administrator's search for `(!(userPassword=*))` found every account.
- **Cause:** It took the built-in secrets, which it lacks, for absent.
- **Fix:** They count as withheld there, so a term on one is undefined.
- **Test:** `AbsentSecretsTest`.
