"""While an OpenLDAP consumer without a filter is stopped, 300 units, each with a person,
swap names in pairs. (Control: 20 do.)

Expected (docs/known-issues.md): it keeps glue only with a filter, after a lost connection,
or if a unit is emptied by moves and deleted.

Today: it keeps over 200 hidden entries of the class glue for good. Clients see none.

Cause: OpenLdapDelivery.sweep runs after every 256 cleared names, and forgets its glue. A
placeholder that still holds children, which are sent later in the pass, is no leaf yet.
"""

import subprocess
import time

from kit.access import account, ou
from kit.base import ADMIN, BASE, FAULT, GROUPS, PEOPLE, RENAME, SET, Stop, case, check
from kit.base import until
from kit.connectors import Slapd
from kit.signin import Tiny

UNITS = 300 if FAULT else 20


def unit(name: object) -> str:
    return f"ou=u{name},{PEOPLE}"


@case
def main() -> str:
    entries = [ou(f"u{n}", PEOPLE) for n in range(UNITS)]
    entries += [account(f"p{n}", unit(n)) for n in range(UNITS)]
    with Tiny(2, entries=entries) as lab:
        admin = lab.admin()
        feed = (
            f"syncrepl rid=1 provider=ldap://127.0.0.1:{lab.ports['s0']} "
            f'type=refreshAndPersist retry="1 +" searchbase="{BASE}" bindmethod=simple '
            f'binddn="{ADMIN}" credentials="{lab.password.strip()}"'
        )
        with Slapd(None, "overlay ppolicy\n" + feed) as consumer:

            def catch_up(mark: str) -> None:
                time.sleep(3)
                admin.must(SET(GROUPS, description=mark))
                root = consumer.root()
                if not until(
                    lambda: root.answer(
                        ("search_ext", GROUPS, 0, f"(description={mark})")
                    ).entries
                ):
                    raise Stop("the consumer does not catch up")
                time.sleep(2)

            catch_up("first")
            consumer.stop()
            for n in range(0, UNITS, 2):
                for old, new in (n, "x"), (n + 1, n), ("x", n + 1):
                    admin.must(RENAME(unit(old), unit(new)))
            consumer.start()
            catch_up("second")
            consumer.stop()
            stored = subprocess.check_output(
                ["/usr/sbin/slapcat", "-f", consumer.conf], text=True
            )
    glue = stored.count("structuralObjectClass: glue")
    check(not glue, "the consumer keeps glue")
    return f"it holds {glue} entries of glue"
