"""Ann's `sn` has a j with a caron. A client searches for the same name in capitals, and
adds it. (Control: a c with a caron.)

Expected: a rule that ignores case finds her, and the add gets (20).

Today: the filter misses her, and the add succeeds.

Cause: StringPrep.prepare folds case after NFKC, and does not compose again. Some letters
have a composed form only in lower case.
"""

from kit.base import FAULT, MOD, case, check, person, user
from kit.signin import Tiny

NAME = "Ha\u01f0i" if FAULT else "Ha\u010di"


@case
def main() -> str:
    with Tiny(entries=[person("ann", sn=NAME)]) as lab:
        admin = lab.admin()
        found = admin.find(f"(sn={NAME.upper()})")
        code = admin.answer(MOD(user("ann"), "add", "sn", NAME.upper())).code
        check(found and code == 20, "the rule does not ignore case")
    return f"the filter finds {found}, and the add gets {code}"
