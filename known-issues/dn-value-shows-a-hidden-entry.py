"""No fault. A read rule hides a person who is in a group. Another person reads the group.
(Control: he is not in it.)

Expected: nothing shows that he exists. Seen: the group's member values name him.

Cause: a read rule covers entries and attributes, and not single values.
"""

from lib import ADD, FAULT, case, check, group, person, team, user
from sites_lib import small_lab


@case
def main():
    members = ["ada", "secret"] if FAULT else ["ada"]
    entries = [person("ada"), person("secret"), team("ward", *map(user, members))]
    with small_lab(2, entries=entries) as lab:
        rule = {"objectClass": "ratchetReadRule", "ratchetScope": user("secret")}
        lab.admin().must(ADD(("cn=hide,cn=config", rule)))
        ada = lab.client("s0", user("ada"), "pw")
        seen = ada.get(group("ward"), "member")["member"]
        check(user("secret") not in seen, "a member value names a hidden entry")
        return f"{len(ada.find('(uid=*)'))} found, and {len(seen)} members"
