"""Ann is an administrator, and her TOTP token is an entry of its own. Her access rule is
deleted, and a password reader reads the token. (Control: the rule is not deleted.)

Expected (docs/access.md): a rule in the recycle bin protects its members, so the secret is hidden.

Today: the reader gets it.

Cause: Configuration.isPrivilegedToken finds the holders of roles by live rules and groups.
"""

import ldap
from case import FAULT, case
from entries import BASE, PASSWORD, add, entry, modify, person, replace, user, values
from small_lab import signed_in, small_lab

TOKEN = f"cn=fob,{BASE}"
LINK = "( 1.3.6.1.4.1.32473.1 NAME 'oathTOTPToken' SUP name )"


@case
def main() -> tuple[bool, str]:
    ann = person("ann", objectClass=["inetOrgPerson", "extensibleObject"])
    with small_lab(2, [ann, person("app")]) as lab:
        admin = lab.admin()
        admin.must(modify("cn=schema", (ldap.MOD_ADD, "attributeTypes", LINK)))
        classes = ["device", "extensibleObject"]
        admin.must(add(entry(TOKEN, objectClass=classes, oathSecret="x" * 20)))
        admin.must(replace(user("ann"), oathTOTPToken=TOKEN))
        for uid, name in ("ann", "administrator"), ("app", "password-reader"):
            role = {"ratchetRole": name, "member": user(uid)}
            dn = f"cn={uid},cn=config"
            admin.must(add(entry(dn, objectClass="ratchetAccessRule", **role)))
        if FAULT:
            admin.must(lambda link: link.delete_s("cn=ann,cn=config"))
        app = signed_in(lab.urls["s0"], user("app"), PASSWORD)
        secrets = app.must(values(TOKEN, "oathSecret"))
    return not secrets, f"the reader gets {len(secrets)} secrets"
