"""No fault. The policy locks for an hour. An administrator writes a pwdAccountLockedTime of 10
minutes ago. The directory is exported with --no-config, and imported. (Control: the whole export.)

Expected: the account is still locked out. Seen: it signs in.

Cause: such a lockout has no stored end, and lasts as the policy says. --no-config leaves the policy
out, so the import's default of 5 minutes applies.
"""

import time
from lib import FAULT, SET, Lab, Stop, case, check, person, temp, user
from sites_lib import small_lab

ANN = user("ann")
POLICY = "cn=password-policy,cn=config"


@case
def main():
    file = temp() / "out.ldif"
    rules = POLICY, {"objectClass": "ratchetPolicy", "pwdLockoutDuration": "3600"}
    with small_lab(2, entries=[person("ann"), rules]) as lab:
        began = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() - 600))
        lab.admin().must(SET(ANN, pwdAccountLockedTime=began))
        lab.settle()
        if lab.signs_in("s0", ANN) != 49:
            raise Stop("the account is not locked out")
        code, text = lab.command("export", *["--no-config"] * FAULT, "--out", file)
        if code:
            raise Stop(text)
    with Lab(2, file=file, heap="512m") as lab:
        lab.admin()
        code = lab.signs_in("s0", ANN)
        check(code == 49, "a locked-out account signs in")
        return f"after the import her sign-in gets {code}"
