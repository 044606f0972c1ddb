# Export gathers groups by sorting

## The problem
The first export took 18.7 s for a million entries, where `slapcat` takes 2.5 to 4.6 s on the same machine.
A membership is stored with the member, so that renames and huge groups cost nothing. To write a
group's `member` lines, the export looked up every member: 1.9 million point reads, half of the profile.
At 40 million entries those reads would reach the disk.

## What we tried
| Option | Result |
|---|---|
| Format batches on several threads (2dbcc3b) | 7 to 12 s with a 512 MB cache, by load, but no less processor time |
| Also write values straight from their stored BER, with no copies | No change in three alternating pairs: 10.6, 11.2, 11.9 s against 10.4, 12.0, 11.6 s. Dropped |
| Keep every name in memory while scanning | Not built: gigabytes at 40 million entries, inside a serving server |
| Sort (519773e, chosen) | Below |

The scan already passes every membership, on the member's side. Each entry now files one ready-made line
under (group, kind, member) in an external sort, and a group files the rest of its text under (group).
Draining the sort writes the groups, with no look-up and without any group whole in memory. A group
that has children still goes the old way, because it must come before them.

`ratchet export --backup`, a million entries after a shift change, four processors, the server's 128 MB
export cache, unpacking included, alternating on a busy machine:

| | Wall | Processor |
|---|---|---|
| Look-ups | 20.3, 20.2, 20.7 s | 38 to 40 s |
| Sort | 7.1, 7.2, 7.0 s | 16 s |

Both gave the same 27,135,545 lines, by a checksum that ignores order. It is still about twice as slow as
`slapcat`, which copies stored text out of a mapped file on one core. Ratchet decompresses, derives names
and operational attributes, and uses only half of the cores because the server may be serving.
