"""OpenLDAP consumes the feed. Ann's `sn` has a j with a caron. A client adds the same name
in capitals, and a leaver is then disabled. (Control: a c with a caron.)

Expected: rules that ignore case do so in every script (docs/schema.md), so the add gets
(20). A consumer gets no value that OpenLDAP refuses (docs/feed.md).

Today: a filter in capitals misses her, and the add succeeds. OpenLDAP takes the two for one
value, and stops at her entry on every retry. The leaver goes on signing in there.

Cause: StringPrep.prepare folds case after NFKC, and does not compose again. Some letters
have a composed form only in lower case. OpenLdapForms.distinct goes by that form.
"""

from kit.base import ADD, BASE, FAULT, MOD, SET, Client, Stop, case, check, person, role
from kit.base import until, user
from kit.connectors import Slapd
from kit.signin import Tiny

NAME = "Ha\u01f0i" if FAULT else "Ha\u010di"


@case
def main() -> str:
    leaver, sync = user("leaver"), user("sync")
    with Tiny(
        entries=[person("ann", sn=NAME), person("leaver"), person("sync")]
    ) as lab:
        admin = lab.admin()
        admin.must(ADD(role("password-reader", sync)))
        recipe = (
            f"overlay ppolicy\nsyncrepl rid=1 provider=ldap://127.0.0.1:{lab.ports['s0']}"
            f' type=refreshAndPersist retry="1 +" searchbase="{BASE}"'
            f' bindmethod=simple binddn="{sync}" credentials=pw'
        )
        with Slapd(None, recipe) as copy:
            if not until(lambda: Client(copy.port, leaver, "pw").code == 0):
                raise Stop("OpenLDAP has no copy")
            found = admin.find(f"(sn={NAME.upper()})")
            code = admin.answer(MOD(user("ann"), "add", "sn", NAME.upper())).code
            admin.must(SET(leaver, nsAccountLock="TRUE"))
            barred = until(lambda: Client(copy.port, leaver, "pw").code == 49, 15)
            check(found, "a filter that ignores case misses her")
            check(barred, "a disabled account signs in at the consumer")
    return (
        f"the filter finds {found}, the add gets {code}, the leaver is barred: {barred}"
    )
