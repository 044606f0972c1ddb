# A name that grows under NFKC stopped an OpenLDAP consumer

**Found by** a model, testing the feed with a real slapd. Another model found the two cases of equal text, while it reproduced that.

**How it showed.** An RDN of 20 times U+FDFA failed with (80) on every retry. An entry named by 17 times ㉑ was replaced by one named by 17 times `21`, and those two as values of one attribute stopped the consumer.

**Cause.** Ratchet skips NFKC for such text, and OpenLDAP does not. The translation judged length and equality by Ratchet's normal form.

**Fix.** Such an RDN gets a substitute. Such a value is left out, unless none would remain. Normalizing it for the feed was not tried: the time for a run of marks is quadratic.

**Test.** `OpenLdapFormsTest`, with slapadd and with a consumer.
