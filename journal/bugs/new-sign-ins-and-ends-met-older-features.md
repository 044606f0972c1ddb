# New sign-ins and ends met older features

Tickets, certificates, memberships that end and read-only servers each passed their own tests. These faults lay where one of them met another feature.
They were found by listing the manual's promises, reading the code against the list, and trying each doubt on two sites.

| Fault | Cause | Fix |
|---|---|---|
| A subtree administrator signed in as an administrator. He added a principal with `krbAllowedToDelegateTo` and the flag for protocol transition, and `kvno -I ann -P` gave him her ticket. With a wider scope he could set the password, and so the keys, of `krbtgt`. | Once tickets sign in, a KDC that keeps its principals here is part of the access control. Only `krbCanonicalName` was guarded. | `TicketPowers`: only an administrator makes or changes such a principal. |
| A delegate could rename an account that reads more than he does to the subject of a friend's certificate. | The guard looked at attributes, and a subject is matched by the DN. | A rename counts as setting `entryDN`. |
| A revoked certificate signed in through a second rule of the same authority. A revoked issuer went on vouching if the rule listed it and the client left it out. | Each rule checked its own lists, against what the client sent. | All lists count for all rules, and for their authorities. |
| `recover --attribute member` made an ended membership last for good. | The end is another attribute. | Members bring their ends. |
| So did a permissive add of the member beyond a cut. | It stamps the member anew, which beats the other side's removal. That removal still took the end. | The end is stamped with its member. |
| `undo` of a removal could do the same. | It writes the end first. If that has passed, a server may remove it before the member's write. | Such a member is not put back. |
| `undo` of a group's first end took away the class by which all its ends are found, if the schema allowed that or the later end was in another site. | The class looked like the author's own value. | It stays. |
| A proxy's refusal was answered before the whole site showed the change behind it. The next server could then say the opposite. | Early refusals never waited, since no other rests on entries. | This one waits. |
| An administrator's post-read control brought hashes to a read-only server. | The source made the answer with the client's rights, and only the copy was redacted. | The answer is redacted too. |
| A read-only server let a certificate or a proxy stand for an account with `ds-auth-totp-shared-secret`. | That bar is itself a secret, so the copy has it blank. | There a blank one counts, at the price of also stopping an account from which it was deleted. A digest in place of the value would tell the two apart, but would break the rule that the copy has nothing of any secret. |
| A nurse was locked out at her clinic alone, with a source in reach and no lockout for the help desk to see. | The read-only server counts wrong passwords too, but hears of no success elsewhere. Once it had locked her out, it no longer asked its source. | It always asks, and the source's yes ends its own lockout. A guesser gains one round of guesses from a cut, as he does between sites. |

Two wrong guesses, which tests now hold. A `replace` of `objectClass` beyond a cut seemed sure to remove `ratchetTimedGroup`, but classes merge by value.
A certificate's success seemed not to wait for the site, since its request names no account, but every answer waits for its caller.
