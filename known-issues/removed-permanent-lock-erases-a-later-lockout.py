"""The sites are cut apart. One locks an account for good, and removes that lock. The other then
locks it out for wrong guesses. The cut heals. (Control: no permanent lock.)

Expected: the lockout runs its time, as the later write. Seen: the account opens at the heal.

Cause: both are kept in pwdAccountLockedTime. A lockout keeps a low version so that it loses to a
permanent lock which its server had not seen, and so it also loses to that lock's removal.
"""

from lib import FAULT, MOD, SET, Stop, case, check, person, until, user
from sites_lib import small_lab

ANN, LOCK = user("ann"), "pwdAccountLockedTime"
POLICY = "cn=password-policy,cn=config"


@case
def main():
    rules = POLICY, {
        "objectClass": "ratchetPolicy",
        "pwdMaxFailure": "3",
        "pwdLockoutDuration": "3600",
    }
    with small_lab(4, sites=2, entries=[person("ann"), rules]) as lab:
        east, west = lab.split()
        if FAULT:
            east.must(SET(ANN, pwdAccountLockedTime="000001010000Z"))
            east.must(MOD(ANN, "delete", LOCK, []))
        for guess in range(3):
            lab.signs_in("s1", ANN, f"wrong{guess}")
        if not until(lambda: west.get(ANN, LOCK), 20):
            raise Stop("the guesses saved no lockout")
        lab("heal")
        lab.settle()
        codes = [lab.signs_in(name, ANN) for name in lab.ports]
        check(0 not in codes, "a locked-out account signs in")
        return f"her sign-ins get {codes}"
