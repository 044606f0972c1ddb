# Recover could not swap unique values back

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job swapped two addresses under a unique rule. The dry run promised both, and each real run changed nothing.

**Cause.** The plan knew only names and numbers.

**Fix.** The survey covers unique values too, and holders give theirs up first. An entry whose own old value stays taken gives up nothing, and gets its other attributes. `undelete --dry-run` uses the same plan. The only value of a required attribute cannot be given up, so such a swap is still refused, now by the dry run too.

**Test.** `PassedOnValuesTest`
