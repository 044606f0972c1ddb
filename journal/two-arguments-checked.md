# Two losses that were said to have no fix

**Status:** replaced by [One server makes all conditional writes](one-owner.md) and [The gate asks a group of the site](gate-asks-the-site.md).

Both were checked on paper. Nothing was built for either.

## Increments on two servers lose some

The argument: servers take writes independently, and a merging counter would still give two clients one number.

**It holds only for numbers that are handed out.** Two servers that cannot talk must either both answer, from the same old value, or one must refuse.
No rule for merging changes what the clients have already been told.

**It does not hold for the count.** Either of these would lose no saved increment:

| Option | What it needs |
|---|---|
| Send the difference, and keep a sum for each run beside the last replace | A new kind of edit and of state, in the live and bulk merges, sweeps, indexes and the feed. An increment that races with a replace needs a rule. Two clients could still read one number back, which is what `uidNext` counters are for, and the right total would then hide it. |
| Let one server take all increments of an entry | An owner that survives reverts and cuts is a vote for each handover. Every other server must forward or refuse, and a cut-off site could not increment at all. |

So this is an open bug with a known remedy, and not an impossibility. Numbers for accounts do not depend on it, since they come from [pools](entry-ids.md).

## A site reverted to before the second site joined

The argument: those disks cannot tell this from a one-site cluster whose tokens all changed, which must open.

**It holds.** Take two histories from one snapshot. In the first nothing more happens, and all three machines get new tokens. In the second a site joins, a user is deleted,
and the three are reverted while the WAN is down. Their disks, configurations, tokens and messages are the same in both, so they act alike.
Token changes are promised to need no operator, so they open in the first, and therefore in the second.

| What might tell them apart | Why it does not |
|---|---|
| Waiting for strangers to dial | The cut may last longer than any wait. |
| The age of the disks | Three machines that were off for a week look the same, and a reverted clock shows no age. |
| Asking an operator whenever every server is suspect | It does not tell them apart, but closes both. With `token = none`, every power cut of a one-site cluster would need an operator. |
| Naming the second site in `peers` | The configuration is reverted with the machine. |

Only something outside the snapshot can help, such as an operator who deletes the old snapshots when a site is added.
