# What the comparison with slapd found

The four real clients (SSSD, nslcd, ldap3, Spring Security) passed at the first attempt, and so told us
little about edges. The differential test sends seeded random requests, drawn from so few names and
values that they collide, to both servers. Its first 60 seeds gave 210 differences.

| Found | Outcome |
|---|---|
| The pre-read control showed a group's members as they were *after* the write, because they are read lazily | Fixed. The only wrong answer |
| A change of structural class gave 65 and not 69, as the missing attributes were noticed first | Fixed |
| Deleting two equal values, or two values of a single-valued attribute, was checked like an add | Fixed. Looking at it showed that an imported malformed value could never be deleted |
| `structuralObjectClass` was published but never returned | Fixed |
| `(!(cn=))` matched; a compare with an unknown class was false and not 21; a `:dn:` match ignored options | Fixed |
| slapd answers other (80) to some valid renames, and 16 to a permissive delete | Kept, and listed in docs/clients.md |

Most of what remains is requests with two faults, where the servers notice a different one first. We list
the pairs of codes, and do not accept any two failures as equal: that would have hidden the 65.

After a listed difference the two trees may differ, so the round ends and the next seed starts in a new subtree.
