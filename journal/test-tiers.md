# Three tiers of tests

## The problem

`./ratchet test` took 23 minutes on 32 cores. One class needed 20 Debian packages, every linter and a packaged build of 79 s.
No test had a time limit, two checkouts took the same ports, and the 39 scripts of known issues passed whether or not their bug showed.

## Where the time went

Maven tests a module only after the tests of the modules that it uses. So the directory's tests held up security's, and so on, and the
tests on real processes began ten minutes into a run of sixteen. The simulator's longest test played 500 seeds on one core, for 126 s.

## Options

| Option | Verdict |
|---|---|
| More threads for Maven | Does nothing for a chain. |
| One module that scans the others' test jars | Not built. Tests read files relative to their own module. |
| A runner of our own on JUnit's launcher | Not built. It would redo Surefire's forks, reports and time limits. |
| **Compile once, then one Maven for each module, side by side** | Chosen. Each costs about 10 s of start on a busy host. |
| JUnit's parallel mode everywhere | Tried, and [broke a test](bugs/tests-ran-on-lowered-threads.md). It stays in the simulator, whose tests share nothing, and for the directory's three model tests. |
| Real processes beside the unit tests | Not tried. Their leases and time limits are real, so they run afterwards, beside the audit and the upgrade. |

The linters compile into a folder of their own. Maven notices a changed source but not a changed flag, so a plain compile would have hidden those classes from them.

## Ports

A network namespace for each run needs root, and the tests of SSSD download packages. So `PortRange` marks a range as taken with a listening socket,
which works between users and is given back when a test dies.

## Known issues

Thirty scripts went when their bugs were fixed. The rest must now show their bug in every run. The two that starve a host of cores moved to the long tier.

## Result

Two runs in fresh clones took 11 min 50 s each, on 32 cores with other work beside them. The tests on real processes took 400 s of that, and the linters and the unit tier 250 s.
`FollowTest` alone takes over three minutes, and is the next thing to split. One class of a low module runs in 3 s.

## Order

In a later run on a loaded host, `DamageTest` (195 s) began 765 s into the 960 s of the tests on real processes. The linters (475 s) and the directory's tests (470 s) ended the unit stage, 140 s after all modules but the simulator.

- The classes in `scripts/longest-tests` now start first. Surefire orders by its own statistics, which a fresh checkout lacks, so the script writes them.
- The linters start beside the build, when most cores were idle.
- The directory's tests get twice as many JVMs, and those on real processes 11 in place of 8 on 32 cores.

The unit tests still wait for the build, since it trains its caches on real servers. No change was timed by itself.

## What the unit tier costs

Surefire's times mislead where tests run side by side, so each test's CPU time was taken with a listener, on a busy host.

| Module | CPU-seconds | The largest parts |
|---|---|---|
| `simulator` | 1,170 | Mutants 180, random seeds over 150, heals 60. About 430 were on other threads: the collector, parallel seeds, and the compiler, which starts afresh for each mutant. |
| `directory` | 450, and its child JVMs | The store's model 140, convergence 67. |
| `security` | 160 | One test of dear hashes, 28. |
| `ldap`, `reconcile` | 64, 38 | |

Two tests each kept one core busy for over a minute: ten seeds traced twice, and twenty seeds of convergence. Both now run their seeds side by side.
