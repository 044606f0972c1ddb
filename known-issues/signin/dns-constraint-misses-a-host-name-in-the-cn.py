"""No fault. A rule finds machines by cn. Its authority is limited to DNS names in
lab.example, and issues CN=payroll.fernwood.example with no other name. `openssl verify`
refuses that. (Control: the name is also a DNS name of the certificate.)

Expected: it is refused. Today: it signs in as that machine.

Cause: NameLimits never takes a cn for a host's name, even a dotted one
by which the rule finds the account.
"""

import os
import subprocess

from kit.base import ADD, FAULT, PEOPLE, case, check, temp, until
from kit.signin import Tiny
from kit.specs import AUTHORITY, certificate

CLIENT = "extendedKeyUsage=clientAuth"


def rule(authority, field="cn", **more):
    return "cn=cards,cn=config", {
        "objectClass": "ratchetCertificateRule",
        "ratchetAuthority": authority,
        "ratchetCertificateField": field,
        **more,
    }


def whoami(lab, card):
    own = {
        "PATH": os.environ["PATH"],
        "LDAPTLS_REQCERT": "never",
        "LDAPTLS_CERT": str(card),
        "LDAPTLS_KEY": str(card.with_suffix(".key")),
    }
    ask = [
        "ldapwhoami",
        "-Q",
        "-Y",
        "EXTERNAL",
        "-H",
        f"ldaps://127.0.0.1:{lab.ports['s0'] + 990}",
    ]
    return (
        until(
            lambda: subprocess.run(
                ask, env=own, capture_output=True, text=True
            ).stdout.strip(),
            4,
            0.5,
        )
        or "nobody"
    )


@case
def main():
    folder, hosts = temp(), ["pc.lab.example", "payroll.fernwood.example"]
    root = certificate(
        folder, "root", AUTHORITY + "nameConstraints=critical,permitted;DNS:lab.example"
    )
    good, bad = [
        certificate(
            folder, host, CLIENT + f"\nsubjectAltName=DNS:{host}" * (not FAULT), "root"
        )
        for host in hosts
    ]
    openssl = subprocess.run(
        ["openssl", "verify", "-purpose", "sslclient", "-CAfile", root, bad],
        capture_output=True,
    ).returncode
    with Tiny(
        entries=[
            (f"cn={host},{PEOPLE}", {"objectClass": "device", "cn": host})
            for host in hosts
        ]
    ) as lab:
        lab.admin().must(ADD(rule(root.read_bytes())))
        check(hosts[0] in whoami(lab, good), "a machine within the limits is refused")
        check(
            (who := whoami(lab, bad)) == "nobody",
            "a machine beyond the authority's limits signs in",
        )
    return f"openssl exits {openssl}; it signs in as {who}"
