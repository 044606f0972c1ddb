# An operator rotates the cluster secret, or stops it from being replaced

**Found by** a model that read the admin routes, and sent `remove`'s requests by hand.

With no server removed, `/api/secret/after-removal` replaced the secret. And `/api/gone` saved any number as the newest secret, so 2147483647 made every later rotation overflow.

**Cause.** The routes judged only the caller's role. All checks of the arguments were in the command, which a caller need not use. So an operator could also declare a running server gone, or an address that never had one.

**Fix.** For a person, the server makes the command's checks itself. It surveys the cluster, takes only a listed server that is dead, and believes a secret's number only as far as a server that answers holds it.
It rotates only while a server that answers accepts a secret that a removed one knows. A server that is away does not count, or an operator could rotate for as long as one is down.
That costs `remove --as` one more survey for each server. Holders of the secret are still believed, since their credentials may hold a staged secret that no server has.

**Test.** `PersonsTest.anOperatorHasNoSayOverTheSecret`. The simulator has no admin port.
