"""No fault. Debian's OpenLDAP shows homePhone only to its owner, and ou=protected to
nobody. Its entries and its cn=config are exported as docs/migrating.md says, and both
files are given to the import. The second has the olcAccess lines.

Expected: an ordinary account reads no more than it did. Or the import stops, as it does
at an aci that denies, until the operator accepts open access.

Today: the import succeeds, with a general note on access lines in its report, and Ann
reads Bob's home phone and the protected patient. In the control the old server hides
nothing but passwords.

Cause: the import reads only the schema of cn=config, and --accept-open-access is asked
for only by an aci.
"""

from kit.base import (
    BASE,
    Client,
    FAULT,
    Lab,
    SEARCH,
    case,
    check,
    init,
    ldif,
    person,
    temp,
    user,
)
from kit.connectors import Slapd
from kit.known import below, unit
from kit.restores import run

HIDDEN = unit("protected")
LINES = f'access to attrs=homePhone by self read by * none\naccess to dn.subtree="{HIDDEN[0]}" by * none\n'


def seen(client):
    return {
        (dn, name)
        for dn, entry in client.must(
            SEARCH("(objectClass=inetOrgPerson)", "cn", "homePhone")
        ).entries
        for name in entry
    }


@case
def main():
    file, folder = (
        ldif(
            [
                person("ann"),
                person("bob", homePhone="555 0100"),
                HIDDEN,
                below(HIDDEN[0], "patient"),
            ]
        ),
        temp(),
    )
    with Slapd(
        file,
        "access to attrs=userPassword by * auth\n"
        + LINES * FAULT
        + "access to * by users read",
    ) as old:
        before = seen(Client(old.port, user("ann"), "pw"))
    (folder / "slapd.d").mkdir()
    run("/usr/sbin/slaptest", "-Q", "-f", old.conf, "-F", folder / "slapd.d")
    run(
        "/usr/sbin/slapcat",
        "-F",
        folder / "slapd.d",
        "-b",
        "cn=config",
        "-l",
        folder / "config.ldif",
    )
    run(
        "/usr/sbin/slapcat",
        "-F",
        folder / "slapd.d",
        "-b",
        BASE,
        "-l",
        folder / "old.ldif",
    )
    code, text = init("--ldif", folder / "old.ldif", "--schema", folder / "config.ldif")
    if code:
        check("access" in text, "the import fails for another reason: " + text)
        return "the import stops"
    lab = Lab(2, file=folder / "old.ldif", heap="384m", settings=["cache-size=32M"])
    lab.options += ["--schema", folder / "config.ldif"]
    with lab:
        more = seen(lab.client("s0", user("ann"), "pw")) - before
    check(not more, f"Ann now reads {sorted(more)}")
    return f"Ann reads {len(more)} values that were hidden"
