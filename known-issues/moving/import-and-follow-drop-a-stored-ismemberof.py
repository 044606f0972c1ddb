"""OpenLDAP has Internet2's eduMember schema, whose isMemberOf is an ordinary stored
attribute that nothing derives. It is imported with --schema, and followed. Then Bob
gets a value there. (Control: the attribute is called eduGroup.)

Expected: Ann's and Bob's values arrive, or `follow` does not say "In step".

Today: both are lost. The import calls the attribute "the old server's own bookkeeping",
and `follow` says "In step". By the code, an own etag, parentId or entryId goes too.

Cause: Bookkeeping.covers goes by the name alone. OldRestrictions.isOwn spares a defined
attribute only in Ratchet's own export, and LiveImport knows no added schema.
"""

import time

from kit.base import FAULT, Lab, SET, Stop, case, check, ldif, person, temp, until, user
from kit.connectors import Follow, Slapd
from kit.specs import SMALL

NAME = "isMemberOf" if FAULT else "eduGroup"


@case
def main():
    (schema := temp() / "edumember.schema").write_text(
        f"attributetype ( 1.3.6.1.4.1.5923.1.5.1.1 NAME '{NAME}' EQUALITY caseExactMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.15 )\n"
        f"objectclass ( 1.3.6.1.4.1.5923.1.5.2 NAME 'eduMember' AUXILIARY MAY {NAME} )\n"
    )
    classes = ["inetOrgPerson", "eduMember"]
    with Slapd(
        ldif(
            [
                person("ann", objectClass=classes, **{NAME: "ward:icu"}),
                person("bob", objectClass=classes),
            ]
        ),
        "overlay syncprov",
        schema=f"include {schema}",
    ) as old:
        (lab := Lab(2, file=old.export(), **SMALL)).options += ["--schema", schema]
        with lab, Follow(lab, old) as command:
            root, admin = old.root(), lab.admin()
            root.must(SET(user("bob"), title="new", **{NAME: "ward:icu"}))
            if not until(lambda: admin.get(user("bob"), "title"), 20):
                raise Stop("follow does not pass the change on")
            time.sleep(2)
            ours, theirs = [
                len(client.find(f"({NAME}=ward:icu)")) for client in (admin, root)
            ]
            check(
                ours == theirs,
                "the values are lost, and follow says: " + command.last(),
            )
    return f"{ours} entries have the value in Ratchet, and {theirs} in OpenLDAP"
