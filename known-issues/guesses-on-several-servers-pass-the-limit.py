"""No fault. A client sends 19 wrong passwords for one account to each of three servers, and then
the right one. (Control: all go to one server.)

Expected: 20 wrong passwords lock the account. Seen: it signs in after 57.

Cause: a sign-in never waits for a write, so each server counts failures in its own memory
(SignInCounts).
"""

from lib import FAULT, case, check, person, user
from sites_lib import small_lab, steady


@case
def main():
    with small_lab(3, entries=[person("ada")]) as lab:
        steady(lab)
        refused = sum(
            lab.signs_in(name if FAULT else "s0", user("ada"), f"{name}-{n}") == 49
            for name in lab.ports
            for n in range(19)
        )
        code = lab.signs_in("s0", user("ada"))
        check(code != 0, "the account is not locked")
        return f"after {refused} wrong passwords the right one gets result {code}"
