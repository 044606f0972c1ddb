"""A read rule hides Ann's entry. Bob, who has no role, reads a group that lists her in
`memberUid`. (Control: it lists her in `member`.)

Expected (docs/security.md): what a read rule covers can be read only by administrators and
by those whom it admits.

Today: Bob reads her name.

Cause: HiddenNames looks only at values that name an entry. A `memberUid` is plain text,
which may stand for any number of entries, or for none.
"""

from case import FAULT, case
from entries import BASE, PASSWORD, add, entry, find, person, user, values
from small_lab import signed_in, small_lab

WARD = f"cn=ward,{BASE}"


@case
def main() -> tuple[bool, str]:
    ward = (
        entry(
            WARD,
            objectClass="posixGroup",
            cn="ward",
            gidNumber="7",
            memberUid=["ann", "bob"],
        )
        if FAULT
        else entry(
            WARD,
            objectClass="groupOfNames",
            cn="ward",
            member=[user("ann"), user("bob")],
        )
    )
    rule = entry(
        "cn=hide,cn=config", objectClass="ratchetReadRule", ratchetScope=user("ann")
    )
    with small_lab(2, [person("ann"), person("bob"), ward]) as lab:
        lab.save("s0", add(rule))
        bob = signed_in(lab.urls["s0"], user("bob"), PASSWORD)
        assert not bob.must(find("(uid=ann)")), "the rule hides nothing"
        shown = bob.must(values(WARD, "member")) + bob.must(values(WARD, "memberUid"))
    return "ann" not in str(shown), f"Bob is shown {shown}"
