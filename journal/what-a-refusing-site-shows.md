# What a refusing site shows

**Status:** replaced by [When a site saves alone](saving-alone.md).

With `when-cut-off = refuse`, a cut catches some writes in flight. They got no success, but were shown, and could be lost with the site. Now they are held back.
A server shows its journal in order, so whatever follows them is held back too. That forces five exceptions.

| Exception | Why |
|---|---|
| A server that starts during the cut | It cannot tell which writes it had shown, short of a sync before every write is shown. The other choice is to keep a whole site closed after a power cut, until the WAN is back. |
| A server that thaws while a mate is silent | That mate may have acknowledged them during the pause. |
| A write that did leave the site lies behind one that did not | Servers journal concurrent writes in different orders. In a simulated site of four at 4,000 writes a second, two servers would have answered busy for the whole cut. They now show one change more at a time until they can answer. |
| A session's token from another site lies behind one | Our first version left this out. It passed a story in which the lost site came back, and failed on real servers, where it stayed away. |
| A link has worked for 2 s, but the voters do not know its far end | A new voter may be needed, and the proposal lies behind those writes. |

The writes that lie ahead of one that left were made within milliseconds of one that was confirmed, so they have mostly crossed as well: in eight simulated cuts under that load, no server showed one that had not.

We tried to avoid that exception by acknowledging a write only while confirmations were still coming. It changed nothing, because a lease also names writes that are shown and not acknowledged.

The cost is that during such a cut a write with an unknown outcome may show on some of the site's servers and not on others.

With `when-cut-off = save` nothing is held back, so a session that only read there can still lose its token with the site.
