"""Two sites of two. In a first cut one site gives a user certificate 0 as
userCertificate;binary, and the other certificate 1 as userCertificate. Both show after
the heal. In a later cut one site deletes certificate 0 and adds 2, and the other adds
3.

Expected: adds and deletes of different values all hold: 1, 2, 3.

Today: 0, 1, 3. The withdrawn certificate is back, and a saved one is lost. In the
control every request says ;binary.

Cause: while an entry has values in both encodings, any edit is written as a replace of
all of them (EntryEditor.formerNames, AttributeEditor.writeWhole), on each side. It is
the same code as in new-first-name-of-an-attribute-loses-concurrent-edits.
"""

import ssl
import time
from pathlib import Path

from kit.base import FAULT, MOD, case, check, person, user
from kit.core import tiny_lab
from kit.known import heal
from kit.sites import steady

ANN, BINARY = user("ann"), "userCertificate;binary"


@case
def main():
    certificates = ssl.create_default_context().get_ca_certs(True)[:4] or [
        ssl.PEM_cert_to_DER_cert(file.read_text())
        for file in sorted(Path("/etc/ssl/certs").glob("*.pem"))[:4]
    ]
    with tiny_lab(4, 2, entries=[person("ann")]) as lab:
        steady(lab)
        near, far = lab.split()
        near.must(MOD(ANN, "add", BINARY, certificates[0]))
        far.must(
            MOD(ANN, "add", "userCertificate" if FAULT else BINARY, certificates[1])
        )
        heal(lab)
        near, far = lab.split()
        near.save(
            [
                MOD(ANN, "delete", BINARY, certificates[0]),
                MOD(ANN, "add", BINARY, certificates[2]),
            ],
            1,
        )
        time.sleep(0.2)
        far.must(MOD(ANN, "add", BINARY, certificates[3]))
        held = [
            value
            for name, found in heal(lab)[ANN].items()
            if name.startswith("usercertificate")
            for value in found
        ]
        numbers = [
            n
            for n, each in enumerate(certificates)
            if each.decode(errors="backslashreplace") in held
        ]
        check(numbers == [1, 2, 3], "edits of different values did not all hold")
    return f"after the heal she has the certificates {numbers}"
