"""Ada is deleted. Two of the three servers then go back to their earlier disks, with the same
tokens and inodes, as a storage array's rollback leaves them. They start while the third is out
of reach. (Control: their tokens change.)

Expected: ada never signs in. Seen: she does, until the third server is back.

Cause: nothing on the two machines shows the revert, so each makes a plain start, for which a quorum
of the site is enough (GateRule.requireForPlainStart).
"""

import shutil

from case import FAULT, case, require, until
from entries import person, user
from small_lab import small_lab

REVERTED = "s0", "s1"


@case
def main() -> tuple[bool, str]:
    with small_lab(3, [person("ada")]) as lab:
        lab.lab("stop", *REVERTED)
        for data in map(lab.data, REVERTED):
            # The original is set aside, because a server knows a copy when it sees one.
            shutil.copytree(data.rename(data.with_name("earlier")), data)
        lab.lab("start", *REVERTED)
        lab.await_health()
        require(lambda: lab.signs_in("s0", "ada"), "a sign-in")
        lab.save("s0", lambda link: link.delete_s(user("ada")))

        lab.lab("kill", *lab.urls)
        for server in REVERTED:
            shutil.rmtree(data := lab.data(server))
            data.with_name("earlier").rename(data)
            if not FAULT:
                lab.new_token(server)
        lab.lab("start", *REVERTED)
        stale = until(lambda: lab.signs_in("s0", "ada"), 60 if FAULT else 15)
    return (
        not stale,
        f"ada {'signs in' if stale else 'does not sign in'} after the revert",
    )
