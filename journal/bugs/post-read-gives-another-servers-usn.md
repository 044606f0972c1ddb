# The post-read control gives another server's uSNChanged

**Found by** a model, reading the code and then testing real servers.

**How it shows.** A client of a read-only server takes `uSNChanged` from the post-read control of its write, and asserts it in the next. That gets assertionFailed (122), though nobody else has written.

**Cause.** The server that makes a write encodes the control, and each server has its own numbers. The owner does the same for a full server, whose numbers are often equal to its own.

**Open.** A right number must stand for the entry exactly as the write left it. We tried these on paper.

| Option | Why it fails |
|---|---|
| Put in the local entry's number once the write shows | Another write may have come since. The next assertion would pass and overwrite it, which is worse than a refusal. |
| Take the whole control from the local entry | An increment would no longer read back its own number. |
| Use the local number if the control's other values are the same | A client may ask for the number alone. |
| Use it if the server shows nothing beyond the write | That holds only in an idle cluster. |
| Compare a fingerprint of the entry | A group's members are not in its record, and a read-only server lacks secrets. |
| Leave the number out | It breaks programs that work today, and gives them nothing. |
| Read the local number, and then ask the writer whether its entry is unchanged | Exact, but a new request on two kinds of link. |

**Test.** The script of this name in `known-issues/writes/`.
