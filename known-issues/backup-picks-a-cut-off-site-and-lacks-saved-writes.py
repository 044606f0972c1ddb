"""Three sites of two. The first is cut off from the others, which save a user. An operator who
reaches all six servers runs `export` with no --server. (Control: no cut.)

Expected: the export has the user. Seen: it comes from the cut-off site, and exits 0 without her.

Cause: the command takes the first server that serves and keeps up with its own site.
"""

from lib import ADD, FAULT, Stop, case, check, person, until, user
from sites_lib import small_lab


@case
def main():
    with small_lab(6, sites=3) as lab:
        lab.settle()
        if FAULT:
            lab("partition", "s0,s3")
            if not until(lambda: "is cut off" in lab.command("status")[1], 30):
                raise Stop("no site counts as cut off")
        admin = lab.admin("s1")
        if not until(lambda: admin.do(ADD(person("new"))).code == 0, 30):
            raise Stop("the user was not saved")
        has = until(lambda: user("new") in lab.command("export")[1], 10)
    check(has, "the export lacks a saved user")
    return "the export " + ("has" if has else "lacks") + " the user"
