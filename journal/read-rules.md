# Read rules beside roles

After a migration from a server that hid national IDs, every user could read all 20,000. Roles could not express
"this attribute is for that group", which [their entry](access-and-lockout.md) had named as their price.

## The shape
An ordered list, as in OpenLDAP, has no natural merge: two sites that each insert a rule must agree on an order. Allow and
deny rules with "deny wins" merge well, but an import's "hide these" could then be opened only by editing it, and an
open branch inside a hidden one could not be said at all. So there is one kind of rule. It names what it covers and whom it admits, the
deepest scope decides, and equal ones add up. Anonymous reading is the same rule with a wider audience.

Listing the ways in which a rule could silently stop hiding gave the rest:
- A scope is a name, so a rename would uncover the subtree. Roles fail closed there, but read rules would fail open. Rewriting the
  rule after the rename leaves a gap, so the rename is refused until the rule lists the new name.
- An orphan leaves its subtree without anyone's write. Under `cn=LostAndFound`, every scoped rule applies.
- `delete` and `add` of a value succeed or fail by what is stored, so a writer who may not read can only `replace`.
- Joining an admitted group gives the right, so only administrators change its members. Treating the members as holders of a role was the first idea,
  but a rule that admits all staff would then stop the help desk and FreeRADIUS.
- Deleting a rule's last attribute would turn it into a rule on whole entries, and could hide a hospital's users from its applications. It is refused.

Not covered: a name that a visible value holds, such as `memberOf`. A rename on one side of a partition, while the other side
added a rule on the old name, also left that rule without effect, until [scopes were bound to entries](bound-scopes.md).

## Cost
A caller's rights are worked out once for each request. A loop of one look-up by key and the checks for ten attributes, as a
`reader`, took these times (best of 25 rounds, on a machine that was busy with other work):

| | ns a request |
|---|---|
| 0.3.0, which read the caller's entry again for the limits and for each secret | 3,300 |
| No read rules | 960 |
| One rule on an attribute | 1,350 |
| That, and a hidden subtree, for which the entry's DN has to be parsed | 1,730 |
