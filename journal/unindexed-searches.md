# Naming the index that a search lacks

## The problem

An alert said to look for unindexed searches, and nothing showed them. The record of slow requests gave a time and a client, but no filter.

## Options

| Option | Verdict |
|---|---|
| Log the filter as it came | Its values are names of patients and staff, and now and then a password. Options and unknown attribute names are a client's text too. |
| Only add the shape to the slow request's line | That has the worst search of five seconds, and only if it stands out. A steady stream of scans never does, and on a small test directory none is slow. |
| Log every search that no index narrows | A listing of a whole unit needs none, and a busy application would flood the log. |
| **The shape on the slow line, and a line of its own once an hour for each shape that read 1,000 entries mostly in vain** | At most 100 such lines an hour. |

The advice follows the planner's own test of a term. An `|` gets advice only if all its terms can have an index. An `&` gets none if one of its terms has an index already, apart from `objectClass` and presence, which match most entries.
So an index that exists but is not selective gets no advice, and shows only in the counts.

A quick search pays for one small object, and its shape is made only if it is logged.
