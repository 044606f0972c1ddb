# What a rule's scope means

## The problem

In 0.4.0 a scope was a name, and a rule without one covered everything. So a role passed to the next holder of a name, a rename in another site
uncovered a hidden unit, and two edits that each narrowed a role merged into a full administrator.

## An emptied list is not an absent one

Scopes and attributes merge by value, so no check on one server can keep the last value. But a list that lost its values still has their stamps.
`RuleLimit.wasGiven` reads those, which needs no new format and leaves rules that never had a scope as they were. A copy has no stamps, so an export
or a recovery writes the empty list as a value that names nothing.

Our first version took every emptied list for a merge, and so [ended roles that an operator had widened on purpose](bugs/upgrade-voids-rules-that-were-widened.md).
A list of scopes now counts as absent if all its removals, and any replace since the rule was added, come from one run. That run saw the last value go, which only 0.4.0 allows.

## Binding a scope

| Option | Verdict |
|---|---|
| Keep names, strip the marks of conflicts, and refuse a rename until the rule has the new name | Built in `834dcd0`. It passed 29 of the 31 cases on access. It cannot refuse a rename on a server that lacks the rule, and a role still went to a namesake. |
| [Bind a scope like any DN value](bound-names.md), and hide it once its entry is deleted | Not built. The rule would show no scope, so a copy made with `ldapsearch` would be a rule about everything. |
| Bind it, and show a deleted one by its last name | Not built. Beside a new entry of that name it would look like a working scope, and an import would bind it to that entry. |
| **Bind it, and show a deleted one below `cn=deleted`** | Chosen. No entry can lie there, the value can be removed by name, and a copy still says which name to hide. |

A rule gives rights only below the entries that it is bound to. It hides there too, and below whatever else has their names, or a deleted scope's last name.
So a conflict's two sides are both hidden, and only the one that was meant is opened or managed.

Text from 0.4.0 or an import needs no migration, since the record of former names resolves it. Scopes get no index, which an upgrade would have had to build over every entry.
The refusal of a rename stays: format 2 needs it, and so does a namesake that is hidden only by its name.

## Tests

`RulesModelTest` edits three rules and their units on two servers, with four names and across cuts. No right may reach beyond the entries that a writer meant, and after a heal
every scope that nobody removed must hold. Its 8 seeds all failed with names, and 150 pass now. It does not vary members, attributes or policies. `BoundScopeTest` and `NarrowedRuleTest` have single cases.

## What is left

- At format 2 a scope is still a name. A server of 0.4.0 also still takes an emptied list for everything.
- A scope that names no entry when it is imported, or when format 3 begins, goes to the first entry that takes the name.
- A list that is emptied by a merge just as it [forgets over 8,192 removals](merging-by-value.md) may look like one that was never given. This was read in the code, and not tried.
- A poll of `cn=config` may not report a rule whose scope shows a new name.
