"""No fault. After a backup, each of 4,097 groups is given the gidNumber of the one before it, and
the first that of the last. Then `recover --subtree`. (Control: 300 groups.)

Expected: every group has its own number again. Seen: the numbers are reported as taken, and stay.

Cause: the command sends the refused numbers in requests of 4,096, and a server sees a ring only if
one request holds all of it.
"""

from lib import BASE, FAULT, SEARCH, SET, Stop, case, check, temp
from sites_lib import small_lab

UNIT = f"ou=posix,{BASE}"
FIRST = 7001


def dn(number):
    return f"cn={number},{UNIT}"


@case
def main():
    numbers = range(FIRST, FIRST + (4097 if FAULT else 300))
    entries = [(UNIT, {"objectClass": "organizationalUnit", "ou": "posix"})] + [
        (dn(n), {"objectClass": "posixGroup", "cn": str(n), "gidNumber": str(n)})
        for n in numbers
    ]
    with small_lab(2, entries=entries) as lab:
        admin = lab.admin()
        code, text = lab.command("backup", file := temp() / "backup")
        if code:
            raise Stop(text)
        for n in numbers:
            admin.must(SET(dn(n), gidNumber=str(n - 1)))
        admin.must(SET(dn(FIRST), gidNumber=str(numbers[-1])))
        lab.settle()
        code, text = lab.command("recover", file, UNIT, "--subtree")
        if code and "is taken" not in text:
            raise Stop(text)
        lab.settle()
        groups = admin.must(SEARCH("(gidNumber=*)", "gidNumber", base=UNIT)).entries
    wrong = sum(name != dn(values["gidnumber"][0]) for name, values in groups)
    check(not wrong, "recover leaves numbers mixed up")
    return f"{wrong} of {len(groups)} groups have another's number"
