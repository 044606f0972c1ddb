"""An attribute of one's own, `sponsor`, holds DNs. ann's sponsor is bo, and cy's is dee. bo is
deleted, and so is cy. No entry now shows a sponsor, so the server lets the definition be
changed to hold text. cy is undeleted. All on one server.

Expected: the change is refused (53), or ann has no sponsor and cy has dee. Seen: both show
`sponsor: ratchet-entry=NUMBER`, which no client wrote. The control leaves the definition alone.

Cause: SchemaChange.isInUse searches for shown values, and so misses those that are
hidden and those in tombstones.
"""

import ldap
import time
from lib import ADD, DELETE, FAULT, Lab, MOD, case, check, encoded, person, user

DN = "( 1.3.6.1.4.1.99999.1 NAME 'sponsor' EQUALITY distinguishedNameMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.12 )"
TEXT = "( 1.3.6.1.4.1.99999.1 NAME 'sponsor' EQUALITY caseIgnoreMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.15 )"


@case
def main():
    with Lab(2, heap="512m", entries=[person("bo"), person("dee")]) as lab:
        time.sleep(3)
        admin = lab.admin()
        admin.must(MOD("cn=schema", "add", "attributeTypes", DN))
        time.sleep(2)
        for uid, sponsor in ("ann", "bo"), ("cy", "dee"):
            admin.must(
                ADD(
                    person(
                        uid,
                        objectClass=["inetOrgPerson", "extensibleObject"],
                        sponsor=user(sponsor),
                    )
                )
            )
        admin.must(DELETE(user("bo")))
        admin.must(DELETE(user("cy")))
        code = (
            FAULT
            and admin.do(
                (
                    "modify_ext",
                    "cn=schema",
                    [
                        (ldap.MOD_DELETE, "attributeTypes", encoded(DN)),
                        (ldap.MOD_ADD, "attributeTypes", encoded(TEXT)),
                    ],
                )
            ).code
        )
        lab.command("undelete", user("cy"))
        shown = [
            admin.get(user(uid), "sponsor").get("sponsor") for uid in ("ann", "cy")
        ]
        check(shown == [None, [user("dee")]], "the sponsors are wrong")
        return (
            f"the schema change got {int(code)}; the sponsors of ann and cy are {shown}"
        )
