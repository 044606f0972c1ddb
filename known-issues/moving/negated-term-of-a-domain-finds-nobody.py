"""A domain of Samba is imported. A client lists the people with usual filters that leave
some out, as (!(isDeleted=TRUE)) does. No entry of the export has that attribute or
class. (Control: terms on attributes and classes that some entry has.)

Expected: the same people as in the domain.

Today: success, and nobody. A tool that syncs by such a filter then takes everyone for a
leaver.

Cause: the import of a domain has no schema, and makes stand-ins only for what it meets.
FilterCompiler makes any other term undefined, and so its negation too.
"""

from kit.base import FAULT, Lab, case, check, problems
from kit.specs import SMALL, Samba

TERMS = (
    [
        "isDeleted=TRUE",
        "employeeID=0",
        "objectClass=msDS-ManagedServiceAccount",
        "badPwdCount>=5",
    ]
    if FAULT
    else ["adminCount=1", "objectClass=computer"]
)


@case
def main():
    (old := Samba()).tool("user", "create", "ann", old.PASSWORD)
    with old, Lab(2, file=old.export(), **SMALL) as lab:
        for term in TERMS:
            ours, theirs = [
                len(
                    client.find(
                        f"(&(objectCategory=person)(objectClass=user)(!({term})))"
                    )
                )
                for client in (lab.admin(), old.root())
            ]
            check(
                ours == theirs,
                f"(!({term})) finds {ours} people in Ratchet, and {theirs} in the domain",
            )
    return f"{len(problems)} of {len(TERMS)} filters give another result"
