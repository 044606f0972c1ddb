"""OpenLDAP has the otp overlay, and nobody has a token at the import. While `follow` runs,
Ann is given one there. (Control: Bob had one at the import.)

Expected: as in OpenLDAP, her password alone no longer signs in.

Today: her password alone signs in at Ratchet. `follow` says "Not in step" for an
unknown class, and nothing of the sign-in. The first logonHours of a domain is left out
too.

Cause: the constructor of CopiedEntry drops every attribute that the schema lacks, also
those that the sign-in reads. An import gives them stand-ins.
"""

import time

from kit.base import (
    ADD,
    Client,
    FAULT,
    Lab,
    SET,
    Stop,
    case,
    check,
    ldif,
    person,
    until,
    user,
)
from kit.connectors import Follow, Slapd
from kit.specs import OTP_OVERLAY, holder, token


@case
def main():
    first, second = token("first"), token("second")
    with Slapd(
        ldif([person("ann")] + [first, holder("bob", first)] * (not FAULT)),
        **OTP_OVERLAY,
    ) as old, Lab(
        2,
        file=old.export(),
        heap="384m",
        settings=["cache-size=32M", "fast-hashes=keep"],
    ) as lab, Follow(
        lab, old
    ) as command:
        root, admin = old.root(), lab.admin()
        root.must(ADD(second))
        root.must(
            SET(
                user("ann"),
                objectClass=["inetOrgPerson", "oathTOTPUser"],
                oathTOTPToken=second[0],
                title="enrolled",
            )
        )
        if not until(lambda: admin.get(user("ann"), "title"), 20):
            raise Stop("follow does not pass the change on")
        time.sleep(6)
        ours, theirs = (
            lab.signs_in("s0", user("ann")),
            Client(old.port, user("ann"), "pw").code,
        )
        print(command.last())
        check(ours == theirs == 49, "the password alone signs in")
    return f"the password alone gets {ours} from Ratchet and {theirs} from OpenLDAP"
