"""While two sites are cut apart, an operator in one removes the servers of the other, and
deletes Ann. She then signs in at a removed server. (Control: she tries one that was not
removed.)

Expected (docs/secrets.md): a removed server stays out.

Today: it answers from its old entries until it hears of the removal.

Cause: a site that is cut off must go on serving, and cannot tell that from its removal.
"""

from case import FAULT, case, require
from entries import person, user
from small_lab import small_lab


@case
def main() -> tuple[bool, str]:
    with small_lab(4, [person("ann")], "--sites=2") as lab:
        lab.split()
        lab.lab("pause", "s1", "s3")  # A lab's cut does not hide them from the command.
        remove = "remove", "s1", "s3", "--server", "s0"
        require(
            lambda: "still running" not in lab.operate(*remove).stderr, "the links' end"
        )
        lab.lab("resume", "s1", "s3")
        lab.admin("s1")
        lab.admin("s0").must(lambda link: link.delete_s(user("ann")))
        admitted = lab.signs_in("s1" if FAULT else "s2", "ann")
    return not admitted, f"her sign-in {'succeeds' if admitted else 'fails'}"
