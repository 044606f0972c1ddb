"""While two sites are cut apart, an operator in one removes the servers of the other, and
deletes Ann. She then signs in at a removed server. (Control: she tries one that was not
removed.)

Expected (docs/secrets.md): a removed server stays out.

Today: it answers from its old entries until it hears of the removal.

Cause: a site that is cut off must go on serving, and cannot tell that from its removal.
"""

from kit.base import DELETE, FAULT, Stop, case, check, person, until, user
from kit.signin import Tiny


@case
def main() -> str:
    with Tiny(4, sites=2, entries=[person("ann")]) as lab:
        lab.split()
        lab("pause", "s1", "s3")  # A lab's cut does not hide them from the command.
        remove = "remove", "s1", "s3", "--server", "s0"
        if not until(lambda: "still running" not in lab.command(*remove)[1]):
            raise Stop("the links do not time out")
        lab("resume", "s1", "s3")
        lab.admin("s1")
        lab.admin("s0").must(DELETE(user("ann")))
        code = lab.signs_in("s1" if FAULT else "s2", user("ann"))
        check(code != 0, "a deleted user signs in at a removed server")
    return f"her sign-in gets {code}"
