# Modules by job, and one of each

## The problem

Source had grown to 112,000 lines, and the next redesigns touch many parts of it at once. Four modules had more than one job.
`admin` and `cli` held the logic of `recover` and `follow`, `security` held OpenLDAP's forms, `server` held seeds, sweeps and repairs, and `model`
held native calls. `security` had 63 files in one package, and `admin` 47.

## What was done

One commit moved the classes, with no change in behaviour. The packages came from each class's real dependencies, so that they form no cycle.

| Choice | Why |
|---|---|
| `security.policy` holds accounts, rules and policies together, in 23 files | They use each other in a ring: an account's lockout needs the configuration, whose rules need the caller, who has an account. Cutting the ring would have changed logic. |
| `reconcile` throws its own `Refusal`, and `admin` turns it into an HTTP code | It had thrown HTTP codes, which was all that tied it to `admin`. |
| `Follower` writes to a `Destination` | The one implementation speaks HTTP, and stays in `cli`. |
| `TableExchange` and `Scrubber` stay in `server` | Each restarts the run, so they are wiring. |
| `replication` did not move | Its lease, gate and cut-off code was about to be replaced. |

The price is visibility. Some hundreds of members that only their package could see are now public. `PackageLayersTest` guards the order of packages instead.

## One of each

- **JSON.** Three of Jackson's APIs were in use. Jackson jr stays, because operators' commands already start with it and it loads little.
  The audit log keeps the streaming generator that jr is built on, since it writes a line for each request.
- **Logs.** `ServerLog` had a route of its own because the JDK removes log handlers as a shutdown begins. A log manager that ignores the reset does
  the same for `System.Logger`. A `LoggerFinder` was the other option, but Netty logs through `java.util.logging`, which would have left two routes.
  The first version [deadlocked some starts](bugs/log-manager-deadlocks-a-start.md).
- **Metrics.** The Prometheus client writes the page. Only its model and its text writer are used, 245 KB in all, and the first scrape loads them.
  A registry would have had to be filled at the start. The client prints `1.0` for `1` and sorts labels. Prometheus does not mind, but our own benchmark
  matched the page with a pattern and broke, so the changelog warns of it.
- **Python.** The audit and the scripts of the known issues each had a lab wrapper and an LDAP client. Both now use `harness/`, and mypy checks all three strictly.
