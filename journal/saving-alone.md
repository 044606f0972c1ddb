# When a site saves alone

**Status:** partly replaced by [Deputies: a remote witness without the voters](deputies.md).

## The problem

One server's timer gave up the second site after 650 ms, and a heal gave it up until both backlogs had drained. The client got the same
success either way. A pause of 2 s in the other site, followed by a revert of this one, lost 63 acknowledged writes.

## The rule

**Progress** is any of these:

- Another site confirms more of this server's journal.
- A far end that is heard has last said that it hears this site and is at work, and each server on the way there has said the same of the one before it.
  A server says so while it owes nothing, while a large change is arriving, and while it takes, stages or applies anything.
  It takes that back when its disk is full, when a sync has taken 2 s, or after 2 s in which it owes something and nothing moves.

The far end must be a listed remote witness, or enough voters must be in reach to list it.

A server is **silent** after 5 s of being awake without progress. A run that has never had any is silent as soon as a mate is.
A server is **alone** when it is silent, and so is every serving mate that it hears.

| State | When | A new write | It is acknowledged | Readers are shown |
|---|---|---|---|---|
| Linked | Neither of the others | Is journaled | Once another site holds it | What another site holds |
| Alone, `save` | See above | Is journaled | At once, as *saved alone* | Everything |
| Alone, `refuse` | See above | Gets unavailable (52) | Once another site holds it | Client writes that another site holds, and control records up to the first that it lacks |
| Draining | Not alone, and this server or a serving mate has waived a write that no other site holds yet | Waits unjournaled, and gets busy (51) after 60 s | Once another site holds it | Everything |

`ratchet save-alone SITE` puts a server in the second row, until what its journal held at the order has crossed. Since 0.8.0 [a long backlog](writes-during-a-heal.md) keeps it there too.

## The argument

1. **Plain success means two sites.** The sequencer answers `SAVED` only for a USN that a remote witness has confirmed. No state and no timer enters into that.
2. **Any other success says so, and follows 5 s without progress.** `SAVED_ALONE` is given only while the server is alone, or under the operator's order.
   Every mate in hearing had then said that it was silent. A frozen server counts none of its freeze as silence.
   A part of a site that is split from the WAN link can be alone. Whether it may acknowledge anything is for the site's quorum to say.
3. **Load, delay and backlog are progress.** Each leaves the far end heard and at work. Only a far end that is dead, unheard, deaf, full, stuck or unlisted gives none.
4. **What is shown early cannot have been promised more.** A draining site shows changes that come in, since they lie behind its own backlog in the journal.
   It journals no write of its own meanwhile. One that races the state's beginning or end can be shown early, but by 1 it is not acknowledged early.
5. **`refuse` shows no write that only this site holds.** It has no exception. A server that cannot answer without such a write says busy, or stays at its gate.
   A confirmation from an unlisted server is enough for showing, since the write has then left the site. Otherwise the records that name a new voter could wait behind it for good.
6. **Nobody waits for ever.** Without progress the site is alone after 5 s. With it, the backlog is finite, because no write is added to it.
   A backlog that comes in delays no write, since its sender already holds it and the stream back skips it.
   A mate that hears nobody is silent and not draining, so it holds up no writes.
7. **A restart forgets no backlog.** A server stores a flag before it first saves alone, and clears it when the backlog has crossed. With the flag it starts
   in the last row, unless a serving mate says that the site has drained.

## What it costs in availability

| When | Before | Now |
|---|---|---|
| A true cut, both ways or one | Writes paused for 0.65 s | 5.0 to 5.5 s, in the simulator. A write's time limit rose from 5 s to 10 s. |
| The far disks are all stuck | About 2 s | About 7 s |
| A line that is down for 6 s at a time | One pause of 0.65 s | A pause of 5 s each time. No write fails. |
| A whole site starts during a cut | Opens after 0.65 s | After 5 s |
| After a heal | No wait | The site's writes wait until its own backlog has crossed: 20 MB at 8 Mbit/s is 20 s. |
| With `refuse`, a server restarts in a cut that caught a write | Opens, and shows that write | Stays closed until the heal or `save-alone` |

## Options that lost

| Option | Why |
|---|---|
| Gossip the age of the last progress | Not built. Each hop adds its delay to the news, so under load two servers keep an old confirmation young between them. The words that steer detours already describe a whole path. |
| Send a new write's copy ahead of the backlog | Not built: see [two-site-remedies-that-lost.md](two-site-remedies-that-lost.md). A new write may depend on any of the backlog. |
| While draining, show only changes of other sites | Not built. It needs each mate's waived position for each run, and a mate that dies takes its word along. It would hide only unacknowledged writes, in a site that holds acknowledged ones alone anyway. |
| Acknowledge a write as saved alone whenever it was journaled while alone | Built first. A server that was frozen through a heal could then save alone long after it. |

## What went wrong on the way

- **Two gates waited for each other.** The tree links only servers that serve, and the short timer had hidden that: after a power cut of the whole cluster each site
  opened by calling itself cut off. With `refuse`, 3 of 2,000 seeds never opened. A server at its gate now takes a detour after 150 to 300 ms, to another gate if need be.
- **A new second site paused writes for 5 s.** Its confirmations count only once one of its servers is a voter, and that proposal waited to be confirmed.
  A site with no voter outside now shows what any remote server holds, and the proposal no longer waits for a quiet time.
- **Stuck disks never made a site alone.** Each detour found a new far end, which owed nothing yet and so claimed to be at work. A slow sync now closes all of a server's links.
- **Hopeful words kept a one-way cut going for 11 s.** A link with no word yet counted as open, to bridge a takeover within 650 ms. With 5 s that is not needed, and is gone.
- **A restart during a drain looked like a cut.** The gate's pulls filled the slow line, and the pulse that would have made the tree link again queued behind them.
  Confirmations over such a pull now count as progress.
- **A site that only took a large photo was alone.** On real servers the link moved as 8 MB began to cross, and the new far end's first word went out behind the photo.
  Detours then pulled the photo again: 64 MB crossed, where 0.5.0 has 15. A new link with no word yet now starts no detour (50 MB), and the word goes ahead of the stream (8, 21 and 8 MB).
  The cause is inferred from the logs: no simulated history that we tried put the photo ahead of the word.
- **With `refuse`, a server that lagged as the cut began was busy for all of it.** It took confirmed and unconfirmed changes in one batch. Mates now name the confirmed ones by origin,
  and the shown vector can move into a batch.
- **A gate piled up its backlog in memory** during the 5 s, by the rule that breaks a standstill between witnesses. That rule now rests while only the other site is missing.
- **A session that had only read lost its token** once `refuse` had no exception for it. Its anchor arrives in the other site behind the writes that the cut caught there.
  Where a site's last writes all came from the other one, the token now names the point at which that site sent them (`SourcePoints`).
