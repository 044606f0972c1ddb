# What the help desk's page may claim, and to whom

## The problem

A model did eight of a worker's jobs in a browser, and three failed. An owner could not sign in, a replaced password stayed on the page, and in a cut the page misled. Every role also saw every button.

## Which buttons to show

| Option | Verdict |
|---|---|
| A table of roles in the page | Wrong for scopes, for holders of roles and for guarded groups, and a second copy of the rules. |
| Rehearse the whole write | It would hash a password for each card. |
| **Ask the write's own guard, and write nothing** | Chosen. `CheckedWrites.hasRightTo` gets the very modifications that the button would send. |

The same question decides which groups are listed, and whether an owner or an editor may sign in. So the page cannot offer a right that LDAP lacks.

## An owner's session

A role's session ends for good when any link to its rule is broken. An owner has no single such chain, since she may own many groups in many ways. Her session rests on her account alone, and each request is judged by her rights of that moment, as on an open LDAP connection.

The search for people to add goes by `showsAsAccount`. The help desk's own test also counts any entry that has a password, which an owner cannot know.

One trap was `memberUid`. Adding a person copies her uid into a group that the owner can read, so it is refused if a rule hides the uid.

## Whose password is it?

The first plan was to take the password's version from the write's post-read. A write that travels to the owner of its entry brings none back. Reading the entry afterwards could see a second worker's reset, and the page would then guard the wrong password for good. So the server reads it afterwards, and checks the hash against the password: one more Argon2id for each reset.

A digest of the stored hash would have been simpler than one of the stamp. But an imported hash may have no salt, and its digest would let the help desk test guesses.

The page asks again only while a password is shown. Each question waits for every site, which no idle page should cause. A card that renewed itself would also pass the check against a second reset, though its worker had seen nothing.

## A `memberUid` from before a rename

It was listed as a bug that a person's page missed it. The value no longer stands for her in any client, and may stand for someone else later, so her page is right. The group's page shows it as belonging to nobody, and removes it.
