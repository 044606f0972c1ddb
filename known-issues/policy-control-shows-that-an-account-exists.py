"""No fault. A client sends a wrong password with the password policy control, for a disabled
account and for an unknown name. (Control: the account is not disabled.)

Expected: the answers are the same. Seen: only the first says "locked".

Cause: a barred account answers alike to right and wrong passwords, so that guessing cannot go on.
"""

import ldap
from ldap.controls.ppolicy import PasswordPolicyControl
from lib import FAULT, Stop, case, check, person, user
from sites_lib import small_lab


def controls(lab, uid):
    client = lab.client("s0")
    try:
        client.ldap.simple_bind_s(user(uid), "wrong", [PasswordPolicyControl()])
    except ldap.INVALID_CREDENTIALS as refusal:
        return [value.hex() for _, _, value in refusal.args[0]["ctrls"]]
    raise Stop("a wrong password signs in")


@case
def main():
    ada = person("ada", nsAccountLock="TRUE" if FAULT else "FALSE")
    with small_lab(2, entries=[ada]) as lab:
        lab.admin()
        known, unknown = controls(lab, "ada"), controls(lab, "nobody")
        check(known == unknown, "the control shows that the account exists")
        return f"the account gets {known}, and the unknown name {unknown}"
