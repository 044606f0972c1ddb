"""No fault. A read rule hides one of the two people in a unit. The other lists the unit, and reads
its numSubordinates. (Control: no rule.)

Expected: the count is that of the entries which she can see. Seen: it includes the hidden one.

Cause: the store counts children without regard to the caller.
"""

from lib import ADD, FAULT, PEOPLE, case, check, person, user
from sites_lib import small_lab


@case
def main():
    with small_lab(2, entries=[person("ada"), person("secret")]) as lab:
        if FAULT:
            rule = {"objectClass": "ratchetReadRule", "ratchetScope": user("secret")}
            lab.admin().must(ADD(("cn=hide,cn=config", rule)))
        ada = lab.client("s0", user("ada"), "pw")
        listed = len(ada.find("(uid=*)", PEOPLE))
        counted = int(ada.get(PEOPLE, "numSubordinates")["numsubordinates"][0])
        check(counted == listed, "the count shows that a hidden entry exists")
        return f"{listed} listed, and {counted} counted"
