# A moment from its changes

## The problem

A tester got four wrong directories from the archive, each with exit 0. In all four the restore had guessed the moment from when pieces arrived. A late answer, a removed site, or a clock that was once wrong then moved it.

## The definition

A moment has each run's writes up to the first that is dated at or after it, or that has seen a write which is left out. Pieces now say only whether the archive has all of those, and by when a write was saved.

Only the chosen options were built. The others were weighed on paper.

| Question | Option | Verdict |
|---|---|---|
| An effect is dated before its cause | Add the cause | No. The history's time for a bad change would then include it. |
| | **Leave out the effect** | Kept. |
| A server has seen a date from a clock that was ahead | Have the server forget that date | No. Old archives have such writes, and that date is the only sign of a step that the archive slept through. |
| | **Let it count only if a write of such a date is left out** | Chosen. It then hides the server's other causes. If a write that is left out has a lower USN and a date within a second, the moment is refused. |
| The clock went back | Refuse all that it went back over | No. A clock that leapt a year ahead for a second would spoil every moment until those pieces are dropped. |
| | Have the archive note leaps by its own clock | No. A paused archive would see one, and old archives have no notes. |
| | **Refuse between the first and last time that a piece or a write shows** | Chosen. It needs the writes around the step, and so the key. |
| A site is removed | Name the sites in each piece | No. Old archives lack that, and so does a stop of the archive. |
| | **Follow the roster through the changes** | Chosen. It also finds a site of clones that expired, and one whose servers all went back during a cut. |
| Writes are lost | Note the time when it happens | That was the old way, and missed a `reopen`. |
| | **Compare the heads on both sides of each new beginning** | Chosen. It works on old archives, and ends when the writes come back. |

A write that arrives after the moment is complete is left out, unless a site was lost. We first meant to take an early date there as proof of a wrong clock. But a write that was in doubt can return hours later, from a server that crashed.

The core's own records may be dated by an unchecked clock, so they end no run. One that is not known to be before the moment waits, and is kept only if a write of its run follows.

## What it costs

- A restore reads the heads of all pieces, and unpacks every change after its backup. An export used to stop at the moment. This was not measured on a folder of 14 days.
- The warning for a removed site stays for as long as the roster remembers it. Nothing shows when such a site stopped saving.
- Pieces have format 7, with each run's last write. In older ones every record counts as a write, and a late answer of over a second looks like a step of the clock. Both can only refuse.

## The check

`RandomMomentsTest` restores to the dates of random writes, and compares with their true order. It mixes stalled lines, steps of the clock, cuts, removals, readmissions, reopenings and crashes, on a mock cluster. 200 seeds of 12 moments passed. The code of 0.8.0 failed 20 of the first 24.
