# A write is stamped only while someone waits for it

**Status:** partly replaced by [A write that has waited must be proven to have no rival](late-writes.md).

**Problem.** A reset goes to a frozen server. The client gives up and saves a newer password elsewhere. The server thaws,
stamps the old reset with the present time, and it wins: 20 of 20 in 0.3.0. The reset may be in the hashing pool, in the
replica's queue, in the socket's buffer, in a connection not yet accepted, or still in the client's kernel.

**One check, at the stamp.** Purging each queue would race with the threads that thaw at the same instant. Instead the replica's
thread asks two things just before it stamps: has the client gone, and has a pause been noticed since the write was sent?
The second question reads the clocks itself, so it does not matter which thread wakes first.

**Noticing a pause.** A jump of a second in the monotonic or the wall clock is one sign. A hypervisor may hide both. But an old write
stamped by a clock that stood still loses to the newer one by itself, *unless* the server has pulled the newer one first, since a write
beats what its server has seen. And that change then seems to come from the future. So the second sign is a change whose time is a second further
ahead than any in the last hour, and it arrives exactly when it is needed. It costs one comparison a change, and nothing on the wire.
It has two weaknesses. Clocks that differ by over a second give a false pause about once an hour, which refuses the writes then unstamped.
And a peer whose clock is an hour ahead hides shorter pauses, which leaves only the client's hang-up.

**Which input is old?** These were weighed on paper, and only the last was built.
- Drop every connection. Simple, but a weekly snapshot would break every pooled reader.
- Refuse all writes for some seconds. Any length is too short for a long pipeline and too long for a live client.
- Stamp with the time of arrival. The kernel's time is hidden with the guest's, and "beats what it has seen" defeats it anyway.
- A connection's input is old until the connection has been seen with none left, in our buffer or the kernel's. An idle connection is
  cleared at once. A frozen guest's kernel receives nothing, so the client's resends the request later and its hang-up a round trip after that;
  hence the first input after a pause holds updates for 250 ms. That last part was not tried on a real guest.

**The price.** A half-close cannot be told from a close, so a client that sends a write and closes its side without waiting no longer gets it written.

**Seen.** Three servers, 20 clients that stay connected, clear-text passwords, `SIGSTOP` for 3 s: 20 refusals, none lost, and the next write saved.
With libfaketime hiding the pause from both clocks, the result was the same and the peer's sign fired (2,961 ms ahead). That run proves less than it seems:
faking the monotonic clock also stalled the watching thread, so the local sign fired too. Only the unit tests show the peer's sign alone.

**The console and the operators' commands** go through the same check (`WaitingClient`). HTTP makes the age of a request simpler: the admin port
takes one request at a time, so none can have been sent before the connection's last answer. A write is refused if a pause has been noticed since
that answer, or, on a new connection, since a second before it was accepted. That needs no look at the kernel's buffer and no holding back. The price is one needless refusal
on a connection that sat idle through a pause, and the port closes idle ones after 40 s.

## Short freezes

A freeze under a second looks like a busy host, so refusing every waiting write would fail healthy clients. What was left to try
was to stamp a write as of its arrival. The stamp must lie after every write that was acknowledged before it was sent, and before the client's next one.

| Option | Result |
|---|---|
| Stamp it with the last moment at which its socket was seen empty | Not built. That moment is before the sending. A write that another site saved in between would beat it, though it came first. |
| Stamp it with the kernel's time of arrival (`TCP_INFO`) | Probed on a plain socket, five times each. A lone request that had waited 570 ms read as 568 to 572 ms old. With 3,000 more behind it, it read as 428 to 432 ms, since only the last packet is dated. A frozen guest's kernel dates everything at the thaw. |
| Either of them alone | Cannot work in a site. A thawed server shows the newer write before it takes a request, and a write must beat what its server has seen. |
| **Catch up, and refuse what has been overtaken** | Built. With a freeze of 0.6 s the older password won in 0 of 5 turns, both for a client that stays and for one that closes behind 3,000 edits. |

The moment at which the socket was seen empty only says which writes are in doubt. The server asks the next site for what it holds,
waits for its own site, and refuses such a write if the version that it would overwrite is dated after the freeze began, and is not its own.
A refusal is always true, so a wrong guess costs a retry. No stamp is moved, so no write can lose to an earlier one.

A jump counts from 250 ms. The lower that is, the more often a busy host refuses a write that rightly follows one on another server.

**What is left.** A freeze under 250 ms, and a newer write in a site that is out of reach or takes over half a second to deliver it. A request that the client's kernel sends again after the thaw is a delayed packet, which nothing can date.
