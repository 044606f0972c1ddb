"""A client adds Ann's certificate as `userCertificate`, as Active Directory's clients and
exports do. A consumer of the feed asks for `userCertificate;binary`. (Control: it is
added with ;binary.)

Expected: the copy equals the search, which gives `userCertificate;binary`.

Today: the feed sends `userCertificate`, so a consumer that looks under the name that it
asked for finds no certificate.

Cause: EntryWriter.shown and write(dn, attributes, out), which the feed uses, skip
writeEncoded.
"""

import base64

from kit.base import (
    ADMIN,
    FAULT,
    Lab,
    MOD,
    PEOPLE,
    Stop,
    case,
    check,
    person,
    temp,
    user,
)
from kit.connectors import Copy
from kit.specs import AUTHORITY, SMALL, certificate


@case
def main():
    der = base64.b64decode(
        "".join(certificate(temp(), "ann", AUTHORITY).read_text().splitlines()[1:-1])
    )
    with Lab(2, entries=[person("ann")], **SMALL) as lab:
        admin, copy = lab.admin(), Copy(PEOPLE, "(uid=ann)", ["userCertificate;binary"])
        admin.must(
            MOD(user("ann"), "add", "userCertificate" + ";binary" * (not FAULT), der)
        )
        if copy.visit(lab.ports["s0"], ADMIN, lab.password):
            raise Stop("the feed fails")
        fed, found = [
            name for _, entry in copy.entries.values() for name in entry
        ], list(admin.get(user("ann"), *copy.attributes))
        check(fed == found, "the copy differs from the search")
    return f"the feed gives {fed}, and a search {found}"
