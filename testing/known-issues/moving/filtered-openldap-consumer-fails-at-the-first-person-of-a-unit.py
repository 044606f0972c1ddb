"""An OpenLDAP consumer takes only the base and people. While its search persists, a unit gets
its first person. (Control: the unit already has one.)

Expected (docs/feed.md): it follows without an error.

Today: it logs noSuchObject (32), drops its connection, and goes on only at its next retry.

Cause: OpenLDAP makes no glue for a missing parent of an entry that comes while the search
persists, and OpenLdapDelivery.sendWithAncestors sends no ancestor that the filter leaves out.
"""

import time

from kit.access import account, ou
from kit.base import ADD, ADMIN, BASE, FAULT, PEOPLE, SEARCH, Stop, case, check, person
from kit.base import until
from kit.connectors import Slapd
from kit.signin import Tiny


@case
def main() -> str:
    with Tiny(entries=[ou("ward"), person("bob")]) as lab:
        recipe = (
            f"overlay ppolicy\nsyncrepl rid=1 provider=ldap://127.0.0.1:{lab.ports['s0']}"
            f' type=refreshAndPersist retry="1 +" searchbase="{BASE}" bindmethod=simple'
            f' binddn="{ADMIN}" credentials="{lab.password.strip()}"'
            ' filter="(|(dc=*)(sn=*))"'
        )
        with Slapd(None, recipe, log="none") as copy:

            def await_person(uid: str) -> None:
                if not until(lambda: copy.root().do(SEARCH(f"(uid={uid})")).entries):
                    raise Stop("the consumer does not follow")

            await_person("bob")
            time.sleep(2)
            parent = f"ou=ward,{BASE}" if FAULT else PEOPLE
            lab.admin().must(ADD(account("ann", parent)))
            await_person("ann")
            errors = (copy.folder / "log").read_text().count("rc 32 retrying")
            check(not errors, "the consumer dropped its connection")
    return f"it failed {errors} times"
