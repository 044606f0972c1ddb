# One large write stopped the audit collector

**Found by.** A model, following the manual on real servers.

**How it showed.** After a line of over 200,000 bytes, rsyslog stored none of the next twenty.

**Cause.** rsyslog gives up counting octets at that size, and waits for a line feed.

**Fix.** The sender splits such a line into numbered parts. The file keeps it whole, since clipping would let padding hide a grant.

**Test.** `CollectorTest.aLongLineGoesInPartsThatRsyslogTakesAndIsConfirmedOnceAllAreRead`.
