"""OpenLDAP's own schema has `diagnosis`, which its access lines hide. No entry has a value
when it is imported with --schema. While `follow` runs, Ann gets one. (Control: Bob had
one at the import.)

Expected: the import "hides every attribute that is not built in from all but
administrators" (docs/migrating.md), so Bob cannot read it.

Today: every account reads it. Neither the import nor `follow` says a word, though
`follow` holds back an unknown attribute for just this reason.

Cause: ImportedReadRules.met is called only for attributes that an entry holds, and not
for those of the --schema files.
"""

from kit.base import (
    Client,
    FAULT,
    Lab,
    SET,
    Stop,
    case,
    check,
    ldif,
    person,
    temp,
    until,
    user,
)
from kit.connectors import Follow, Slapd


@case
def main():
    (schema := temp() / "own.schema").write_text(
        "attributetype ( 1.3.6.1.4.1.32473.1 NAME 'diagnosis' EQUALITY caseIgnoreMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.15 )\n"
        "objectclass ( 1.3.6.1.4.1.32473.2 NAME 'staff' AUXILIARY MAY diagnosis )\n"
    )
    classes = ["inetOrgPerson", "staff"]
    people = [
        person("ann", objectClass=classes),
        person("bob", objectClass=classes, **({} if FAULT else {"diagnosis": "none"})),
    ]
    with Slapd(
        ldif(people),
        "access to attrs=diagnosis by * none\naccess to * by * read\noverlay syncprov",
        schema=f"include {schema}",
    ) as old:
        (
            lab := Lab(
                2,
                file=old.export(),
                heap="384m",
                settings=["cache-size=32M", "fast-hashes=keep"],
            )
        ).options += ["--schema", schema]
        with lab, Follow(lab, old):
            old.root().must(SET(user("ann"), diagnosis="private"))
            admin = lab.admin()
            if not until(lambda: admin.get(user("ann"), "diagnosis"), 20):
                raise Stop("follow does not pass the change on")
            ours, theirs = [
                Client(port, user("bob"), "pw").get(user("ann"), "diagnosis")
                for port in (lab.ports["s0"], old.port)
            ]
            check(ours == theirs, "Bob reads an attribute that is not built in")
    return f"Bob reads {ours} in Ratchet, and {theirs} in OpenLDAP"
