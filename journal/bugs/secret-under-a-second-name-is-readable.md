# A secret was readable if its definition had another name first

**Found by** a model, testing clients and schema changes on real servers.

**How it showed.** With `NAME ( 'ntHash' 'sambaNTPassword' )` every account read the hash.

**Cause.** Only the first name was looked up in the list of secrets.

**Fix.** Every name is.

**Test.** `WriteEffectsTest.aSecretIsOneUnderAnyOfItsNames`.
