# Waits for an operator that we could not remove

We looked again at each case in which servers that are up wait for one that is not. In each, the living servers hold the same bytes as in another history, in which going on gives a wrong answer.

| The wait | What we tried | The other history |
|---|---|---|
| A site of two saves nothing in a cut that began while one server was stopped. | Take the mate back as a witness without the voters. | The other server is then reverted, and [opens without its saved writes](standby-witness.md#what-no-rule-can-do). |
| Half of a site says busy while one voter is down and another has restarted. | Count the restarted voter, since its token has not changed. | It helped the absent half to go on, and was put back under the same token. [Both halves then answer](unseen-revert-and-rescues.md). |
| A proposed list stays in force after its proposer and all its members have died. | Let a group of the old list withdraw it. | The group had agreed to the list, and its proposer settled it just as a split began. Its members answer under it, and the rest would answer beside them. |
| A restart stops conditional writes while one of three voters is down. | Let the restarted voter's witnesses vouch for it. | [Its witness was the absent voter](one-owner.md), which may have made such a write. |

**Adds while one of three voters is down** stop after about 8M numbers, when the window holds only pools that the absent voter keeps. Giving those pools up would move the window, and repeat no number by itself.
But it uses up numbers three times as fast. A whole restore skips a fixed count of them, and would then repeat numbers after a third as many adds. We kept the refusal.

## Two reports that we followed up

**A site saved alone early after a stalled disk and a cut.** The two histories were not kept. Forty scripted ones, in which the cut came 0.6 to 3.2 s into the stall, broke no rule, even by the old checker.
That checker had [a mistake of just this kind](bugs/restarted-mate-lets-a-site-save-alone-early.md), which may explain them. `HungDiskHistoriesTest` keeps eight such histories.

**A read in a site that refuses writes [got no answer](fleet-size-and-age.md) when control records renewed no leases.** With that change made again, no story of such a site failed on the code of 0.6.0.
With no renewals for any change that waits for the WAN, two did: `aBusySiteGoesOnReadingAndShowsNothingThatOnlyItHolds` and `aWanCutUnderLoadFailsNoReadThatItsWritesHaveNotTouched`.
The asks are how a gatherer tells a server that waits from a frozen one (`Latecomers.waitsForWan`). One that is silent is named late, and its next lease brings a floor that it may be unable to show in a cut.
A control record can be in that floor like any change, so the renewals stay for both.
