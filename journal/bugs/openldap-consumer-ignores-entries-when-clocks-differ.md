# OpenLDAP ignored entries when clocks differed

**Found by.** A model, reading the code.

**How it showed.** It was not seen on a real consumer. A round that is cut short on a server whose clock is ahead leaves entries whose `entryCSN` the next server does not pass.

**Cause.** An entry's number was the time at which it was sent, and only a finished round's cookie told of it.

**Fix.** `ChangeNumbers` keeps entries just behind the last cookie. Each search has the consumer store a cookie half a second past its last before it sends a change.

**Test.** `OpenLdapDeliveryTest`.
