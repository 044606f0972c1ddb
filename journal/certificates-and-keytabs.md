# Revocation lists, authorities and keytabs

In each of the three, a library checked or knew less than its caller assumed.

## Revocation lists

| Option | Outcome |
|---|---|
| Parse with the JDK once, and then keep only the numbers | Not tried: one parse of 14.7 MB takes about 20 times that, over half of the least heap. |
| A limit that the JDK's objects fit in | Below what large authorities have. |
| Bouncy Castle's lazy reader, and a sorted array of 64-bit hashes of issuer and number | Chosen. It takes 2.4 MB for 300,000 cards. A collision could only refuse a good card. |

Parsed lists are cached by their digests, and read only when a certificate asks. Every sign-in and write reads the configuration, and none of those should wait for a list.
All rules together take 64 MiB of lists. Writes on two servers at once, an import or an older release can pass that, and the lists are then still read.

This was measured once, with three servers of 512 MB of heap on six cores, while 24 clients signed in with passwords. Each list had 300,000 cards.

| Step | Result |
|---|---|
| Writing each of four lists | 0.8 to 2.2 s |
| The first certificate sign-ins after each | 0.6 to 1.5 s |
| Writing a fifth | adminLimitExceeded (11) |
| The first certificate sign-ins after a restart | 3.1 s |

Bouncy Castle's PEM reader takes a block whose first line is cut short for a remark. The first answer was that a file must end with its last block, which refused files that 0.6.0 had taken.
Now `CertificateFile` finds the blocks, and takes what lies around them for remarks unless it has a piece of a block's first or last line, or bytes of DER, or ends with OpenSSL's description of a list that never comes.
A stored list that is not whole stops its rule, as an unreadable one did before. What can be read of it still revokes in the other rules.

## Authorities

The JDK refuses name constraints in a `TrustAnchor`, so `Authorities` builds the path and holds it against the anchor's own limits.
At first an authority that another in the rule had issued was no anchor. That left none where two had certified each other. It also left its constraints to the JDK, which takes a person's `cn` for a host's name and cannot check Microsoft's principal names.
So every listed authority is an anchor, and the path is then held against its listed issuers in turn. `NameLimits` compares names by their form. Bouncy Castle matches hosts and addresses.
An authority that only the client sends is still checked by the JDK, as in 0.6.0.

## Keytabs

The JDK reads a keytab only from a file, which would put the keys on disk outside the store. Kerby 2.1.0 knows neither holes nor SHA-2 keys.
Skipping those keys is not enough, since a KDC seals tickets with a principal's first key. The format takes 40 lines to read, so `ServiceKeytab` does it.
