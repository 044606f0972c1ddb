"""Ann's `sn` has a j with a caron. A client searches for the same name in capitals, and
adds it. (Control: a c with a caron.)

Expected: a rule that ignores case finds her, and the add gets (20).

Today: the filter misses her, and the add succeeds.

Cause: StringPrep.prepare folds case after NFKC, and does not compose again. Some letters
have a composed form only in lower case.
"""

import ldap

from case import FAULT, case
from entries import find, modify, person, user
from small_lab import small_lab

NAME = "Ha\u01f0i" if FAULT else "Ha\u010di"


@case
def main() -> tuple[bool, str]:
    with small_lab(2, [person("ann", sn=NAME)]) as lab:
        admin = lab.admin()
        found = admin.must(find(f"(sn={NAME.upper()})"))
        code = admin.answer(
            modify(user("ann"), (ldap.MOD_ADD, "sn", NAME.upper()))
        ).code
    return (
        bool(found) and code == 20,
        f"the filter finds {found}, and the add gets {code}",
    )
