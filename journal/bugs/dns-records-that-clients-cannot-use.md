# The DNS recipe failed in three ways

**Found by** two testers, who followed the manual with real programs.

| How it showed | Cause | Fix |
|---|---|---|
| A server that listens on one IP address was listed under a made-up name, which its certificate lacks. | The host came from `ldap-listen`. | The name in `address` comes before an IP address. |
| BIND refused the whole zone of 320 servers. | It takes 100 records under one name, and the zone's own name had every server. | That name lists 100, taken from the sites in turn. Each site's name lists all of its own. |
| The timer fired `RatchetSecretUsed` every minute. | `dns` did not take `--unattended`. | It does, and the recipe has it. |

**Tests.** `ZoneRecordsTest`, and `DiscoveryTest`, which runs the recipe.
