# The audit log over syslog

## The problem

A weekly revert erased a week of each server's sign-ins. The manual said to ship the file, and left the way to the operator.

## Options

| Option | Verdict |
|---|---|
| A queue in memory beside the file's | An outage of the collector would cost heap, and a restart would lose the queue. |
| A logging library's syslog appender | It either blocks the caller or drops from a queue, and cannot begin again from a place in a file. The framing is three lines. |
| rsyslog's `imfile` on each server | It still works. But it is one more program to set up on 320 machines, and the status could not tell that it has stopped. |
| RELP, which confirms each line | Few collectors but rsyslog take it. |
| **A thread that reads the log's own files** | The writer does not know of it, so no collector can delay a client. The queue is the 320 MiB that are kept anyway. |

The place in the log is an offset and a checksum of the file's first kilobyte. An inode would not do: the oldest file's is given to the next new one, and a restore changes all.
A first draft chose the file after a gap by its time, which a clock that goes back would have stopped for good.

## Gaps

RFC 5425 has no confirmation, so a sender cannot know what a dead collector had stored. Lines are sent again rather than risked: ten seconds of them after the server itself stops, and at least a megabyte after the collector is lost.
At first the collector's orderly close also repeated only ten seconds. But the kernel tells only one thread of a reset, so the watcher could take it for a close, and the lines in a frozen collector's buffers were lost.
A rule of time alone fails for a frozen collector, whose socket takes lines for minutes. A collector can still lose what it has read, so every connection begins with a `gap` message, and `sequenceId` shows exactly what is missing.

## What it costs in availability

Nothing. Trouble is a warning and not an alarm, because an alarm would stop `maintain` for the whole fleet while a log server is down. The price is that a revert in that time loses the lines that wait.

## What a real collector found

rsyslog could not read the key that `ratchet certificate` wrote: the JDK leaves the optional public half out, and GnuTLS 3.7 needs it. New keys have it.
New certificates also allow client authentication, which a collector may check.
