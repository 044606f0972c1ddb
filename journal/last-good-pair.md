# A key and its certificate change together

Two files cannot be replaced in one step. One file for both, or a link to a directory, would change paths that operators and their commands already write.
So a third file holds the last pair whole, from before a renewal, or from when a server sees files that do not fit, until a pair that fits is synced. A start falls back on it.

It holds the old pair and not the new one. The renewal is then still due after a crash, and mends the files with no rule of its own.
It lies beside the key and not in the data directory, which every copy would carry.
