"""A dynamic group has two URLs. During a cut, one site renames ou=ward and writes both URLs
back with a replace. Later the other site deletes the URL of that unit. (Control: nobody
renames the unit.)

Expected (docs/storage.md): a delete that is later than a replace holds.

Today: after the heal the URL is back, and the group has the unit's people again.

Cause: UrlBinder stores the client's text together with the bound names. The delete cannot
end a form whose text has a name that its server does not show.
"""

import time

from kit.access import account, ou
from kit.base import BASE, FAULT, MOD, PEOPLE, RENAME, SET, case, check, group
from kit.signin import Tiny

WARD = f"ou=ward,{BASE}"


@case
def main() -> str:
    nurses = group("nurses")
    urls = [f"ldap:///{base}??sub?(sn=*)" for base in (PEOPLE, WARD)]
    entries = [ou("ward"), account("ann", WARD)]
    entries += [(nurses, {"objectClass": "groupOfURLs", "memberURL": urls})]
    with Tiny(4, sites=2, entries=entries) as lab:
        north, south = lab.split()
        if FAULT:
            north.must(RENAME(WARD, f"ou=closed,{BASE}"))
        north.must(SET(nurses, memberURL=north.get(nurses, "memberURL")["memberurl"]))
        time.sleep(1)
        south.must(MOD(nurses, "delete", "memberURL", urls[1]))
        lab("heal")
        left = lab.settle()[nurses]["memberurl"]
        check(left == urls[:1], "the deleted URL is back")
    return f"the group has {left}"
