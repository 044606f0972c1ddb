# A proxy at a read-only server acts for an account whose password is locked

**Found by** a model, reading the code. Real servers confirm it. It is open.

**How it shows.** A full server refuses a proxy an account whose hash is locked with `!`. A read-only server lets it read as that account. Its writes are judged by the source.

**Cause.** The copy has the same blank for every password, usable or not.

**What was weighed.**

| Option | Why it was not built |
|---|---|
| Refuse every account whose hash the server lacks | That is most accounts, so portals that work today would stop. |
| A placeholder that says "locked", as second factors have | It is the exact fix. But `verify` compares a copy with the source's redaction, so every existing copy would need a new seed, and a follower of 0.6.0 the old form. Redacting twice, as the follower does to check a change, would also have to tell a blank from a deleted password. |
| A public mark that a write of such a password sets | It misses imports, and all that 0.6.0 wrote. |
| Ask the source | It needs a new call, and fails in a cut. |

**Test.** The script `proxy-at-a-read-only-server-acts-for-a-locked-password`, which is expected to fail.
