# Which account a name means

Binds, SASL, proxies, certificates and tickets all read and look up names in `AccountName`. A lookup answers none, one or several, and only none gives way to another attribute.

- **What counts.** The test behind Active Directory's views was the first choice. Alone it would have shut out a KDC's own principals, and devices with a password, so `Account.isOne` adds those. A group never counts, even with a password, since a user's private group has her name.
- **A certificate with several names.** Refusing it whenever one name has several holders was too strict: a rule for devices by `cn` would stop two people who share a `cn` from signing in by another rule. Several count only if one of them lies in the rule's scope.
- **SASL PLAIN** compares its two names after the password check. Comparing first is cheaper, but tells anyone which DN a `uid` has.

Counting only accounts was a wrong guess: devices and applications sign in by certificate without any password. A list of their classes would miss a site's own classes, and counting every entry lets a laptop take its owner's name away.
So there are two ranks. Accounts come first, and entries of no category, except aliases, are found if no account has the name. For a certificate, a device or application in the rule's scope ranks with the accounts, or it would sign in as a person with its name.
The cost is a second search for a name that no account has.
