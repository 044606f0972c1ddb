"""During a cutover from Active Directory, Ratchet takes the domain's Kerberos tickets.
Five people in turn change their passwords in the domain, and at once get a ticket with
the new one, as a client does at a forced change. Once `follow` has passed the change
on, each signs in with that ticket. (Control: each gets the ticket after that.)

Expected: all five sign in.

Today: most get invalidCredentials (49), and the audit log says "older than the
password". That lasts until they get a new ticket with their password, since a renewed
ticket keeps its time. The longer `follow` lags, the more tickets it voids.

Cause: Vouchers.of compares the ticket's authtime with Account.passwordVersion, which is
when `follow` wrote, and not the pwdLastSet that it brought.

It needs Samba and MIT's clients.
"""

import os
import re
import subprocess

from kit.base import BASE, FAULT, Lab, SET, Stop, case, check, until
from kit.specs import SMALL, Samba, follow, set_policy

NAMES, NEW = ["ann", "bob", "cat", "dan", "eve"], "New-pw-67890!"


@case
def main():
    old, dn = Samba("ldap kdc"), lambda name: f"CN={name},CN=Users,{BASE}"
    for name in NAMES + ["ratchet"]:
        old.tool("user", "create", name, old.PASSWORD)
    (conf := old.folder / "krb5.conf").write_text(
        "[libdefaults]\ndefault_realm = FERNWOOD.EXAMPLE\ndns_lookup_kdc = false\ndns_canonicalize_hostname = false\n"
        "[realms]\nFERNWOOD.EXAMPLE = {\nkdc = 127.0.0.1\n}\n"
    )
    own = {
        **os.environ,
        "KRB5_CONFIG": str(conf),
        "KRB5CCNAME": str(old.folder / "tickets"),
    }
    kinit = lambda name: subprocess.run(
        ["kinit", name],
        input=NEW + "\n",
        env=own,
        text=True,
        capture_output=True,
        check=True,
    )
    with old:
        root, keytab = old.root(), old.folder / "ldap.keytab"
        root.must(
            SET(
                dn("ratchet"),
                servicePrincipalName="ldap/127.0.0.1",
                **{"msDS-SupportedEncryptionTypes": "24"},
            )
        )
        old.run(
            "samba-tool",
            "domain",
            "exportkeytab",
            keytab,
            "--principal=ldap/127.0.0.1",
            "-s",
            old.conf,
        )
        with Lab(3, file=old.export(), **SMALL) as lab, follow(lab, old):
            admin, refused = lab.admin(), []
            set_policy(admin, ratchetKeytab=keytab.read_bytes())
            for name in NAMES:
                root.must(SET(dn(name), unicodePwd=f'"{NEW}"'.encode("utf-16le")))
                kinit(name)
                if not until(
                    lambda: admin.get(dn(name), "pwdLastSet")
                    == root.get(dn(name), "pwdLastSet"),
                    20,
                ):
                    raise Stop("follow does not pass the change on")
                if not FAULT:
                    kinit(name)
                said = subprocess.run(
                    [
                        "ldapwhoami",
                        "-Q",
                        "-N",
                        "-Y",
                        "GSSAPI",
                        "-H",
                        f"ldap://127.0.0.1:{lab.ports['s0']}",
                    ],
                    env=own,
                    capture_output=True,
                    text=True,
                )
                refused += [name] * bool(said.returncode)
            reasons = set(
                re.findall(
                    r'"result":49,"detail":"([^"]*)"',
                    (lab.dir / "s0/audit.log").read_text(),
                )
            )
            check(
                not refused,
                f"the new tickets of {', '.join(refused)} are refused: {sorted(reasons)[:1]} {said.stderr.strip()}",
            )
    return f"{len(refused)} of {len(NAMES)} tickets that came from the new password are refused"
