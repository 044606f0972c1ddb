# The time that dates a change

**Status:** replaced by [One time for the cluster, and none for restores](one-time.md).

**Problem.** Only clocks can order two writes on either side of a cut. A server whose clock was a minute ahead beat every write of the next minute.
The same one reading also trimmed its journal early, ended a clone's probation, and judged the age of an undelete.

| Option | Verdict |
|---|---|
| Refuse writes while the clock is far off | Not built. It needs the same measurement, and then stops a server that could go on. A reverted VM would stay closed for writes until its time service stepped. |
| Follow the latest time seen, as a hybrid logical clock does | Not built. One clock that is a year ahead would carry every server with it for good. |
| Put the time in each pulse | Not built. After a freeze, the queued pulses of all peers agree that the time is earlier, and would set a right clock back. |
| **Ask, and take the majority's bounds** | Built (`AgreedClock`). |

An answer bounds the peer's clock between the question's sending and the answer's arrival. A server moves its time only as far as a majority of these bounds
force it to, so a slow link moves no clock. Peers answer with their own wall clock and not the agreed one, so an error cannot circle.

Readings are kept as distances from the uptime. A jump of the wall clock therefore has no effect at all, even in a cut. The price is a pause that
the uptime hides: all readings are then behind. A server asks again at once if its wall clock shows the pause, and otherwise within 2 s.
The correction is a jump of the clock to the guard against freezes, or it would have dated a waiting write after the one that replaced it.

Two servers cannot tell which is wrong. In the case that showed the bug, the cut leaves just two together, so the last reading from the other side decides.

**A wrong guess: that a right clock is never touched.** Of five servers, two were an hour behind, and a cut left them with a third. They were now most of
the clocks in its reach, and [dated its writes an hour back](bugs/two-slow-clocks-backdate-a-right-servers-writes.md).

| Option | Verdict |
|---|---|
| Once a majority has confirmed a clock, never move it back | Not built. A clock that drifts ahead would never be corrected, and two fast clocks would still carry a right one forward. |
| Let old readings vote like new ones | Not built. After a pause that the uptime hides, or when all clocks are set right, they are all wrong, and would move a right clock. |
| **Let an old reading vote only for this server's own clock** | Built. At worst it leaves a clock uncorrected, as 0.4.0 did. A new link replaces the oldest such reading, and none lasts over a day, so they do not pile up. |

**Seen.** With one of four real servers a minute ahead, the later password now signs in. In the simulator, writes 0.2 s apart are dated in order across a cut,
with one clock off by 0.7 s or a day either way. 2,000 seeds passed. It costs each link four messages of under 20 bytes every 2 s.

**What is left.** A cluster of two, a server that starts during a cut with one peer, and a site where most clocks are wrong together, which a right one among them then follows.
The purge of tombstones does not use this time: it already takes the earliest of several clocks, which is stricter.
