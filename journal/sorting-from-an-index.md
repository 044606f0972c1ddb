# Sorting from an index

## The problem
A sort read all its matches into a heap before it sent one. So the first page of a site's users cost as much as the last, and above a million it was refused.

## Options
| Option | Why not |
|---|---|
| Walk the index of the sort key, and test each entry | It misses entries that lack the attribute, or whose value moves behind the walk. Ten thousand matches among 40M entries would read all 40M. |
| Choose between the heap and the walk by an estimate | The scope and the read rules decide how dense the matches are, and no index knows either. |
| Spill the heap to disk | It lifts the limit, but the first page is no sooner. |
| **Let both feed one heap** | Chosen. |

The least row leaves the heap once the index has passed its value, or once the search's own cursor is at its end. The cursor always runs to its end before the search does, so nothing rests on the index being complete,
and further keys, several values, hidden attributes and values that the index cuts short need no code of their own. A set of IDs keeps an entry from coming twice.

The cursor takes a step for each entry that the index gives in vain, and more as the client reads on. So a sparse search reads at most about twice what it did. A search without pages or a size limit gains nothing from an early start, and turns to the index only when its heap is nearly full.

## Measured
1M entries with `cache-size = 128M`, on a very busy host. A first page of 100 was followed by pages of 2,000. Both releases gave the same entries in the same order. Each cell is the range of three runs, in ms.

| | First page, 0.5.0 | Now | All pages, 0.5.0 | Now |
|---|---|---|---|---|
| 800,000 people by `uid`, read up to 60,000 | 7,000 to 8,800 | 7 to 14 | 8,600 to 10,500 | 600 to 1,150 |
| A site's 57,000 by `uid` | 250 to 330 | 28 to 88 | 650 to 740 | 1,000 to 1,270 |
| 12,500 of one surname by `mail` | 27 to 60 | 25 to 32 | 130 to 160 | 180 to 190 |

That version gave the cursor one step for each miss, and a whole listing of the site took 1.8 times as long. With a further step for every 256 rows sent, the medians of nine runs were 37 ms against 219 for the first page,
and 990 against 710 for all. So a client that reads a sparse result to its end still pays 40% more. No sort of over a million entries was run.

## Reversed sorts
The layers are read only upward, and reverse iterators for each kind of level would have doubled that code. `LastKeys` bisects the range of keys with short upward scans instead.
Stepping back in the base alone to find a start was weighed. It is unbounded when a million new entries lie in layers above the base's last key.

RFC 2891 counts a missing value as the largest, so a reversed sort begins with exactly the entries that the index lacks. The index is therefore used only if the filter needs a value.
An object class that requires the attribute is no proof, since a merge or a read rule can take the value away. `(cn=*)` also matches an entry with only `cn;lang-de`, so such an entry now sorts by that.

## Ties
The first page of 8M people by `sn` took 3.6 s on a busy host, because all who share the first surname were read first. Ties go by ID, and so does the index. With one key, a row now leaves as soon as the index gives it.

## What is left
- A reversed sort whose filter needs no value reads all its matches.
- A million entries with no value are still refused, and so are a million with one value if there is a second key.
- One wrong guess: a test expected an early page by `cn`, and got none. Each entry had a `cn;lang-de` that sorts first, and one index holds both. The order was right, and only the gain was lost.
