# The feed left out the state of a domain's user

**Found by** a model, in black-box testing of real servers.

**How it showed.** A consumer that asked for `*` never learned that an account had ended.

**Cause.** The feed had its own rule for which views `*` gives.

**Fix.** Searches and the feed share `EntryWriter.views`.

**Test.** `FeedTest.aDomainsUserHasTheViewsThatASearchGives`.
