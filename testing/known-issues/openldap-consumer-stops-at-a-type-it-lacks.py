"""OpenLDAP consumes the change feed. Ann is given an SSH key, and then a joiner is
added. (Control: OpenLDAP has the definitions for SSH keys.)

Expected: the joiner reaches OpenLDAP. Seen: it fails at Ann's entry on every retry.

Cause: the feed cannot know the consumer's schema, and OpenLDAP does not skip an entry.
"""

import consumer
import ldap
from case import FAULT, case, until
from entries import add, person, user
from small_lab import small_lab

SSH_KEYS = """attributetype ( 1.3.6.1.4.1.24552.500.1.1.1.13 NAME 'sshPublicKey'
  EQUALITY octetStringMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.40 )
objectclass ( 1.3.6.1.4.1.24552.500.1.1.2.0 NAME 'ldapPublicKey' AUXILIARY MAY sshPublicKey )"""
KEY = [
    (ldap.MOD_ADD, "objectClass", b"ldapPublicKey"),
    (ldap.MOD_ADD, "sshPublicKey", b"ssh-ed25519 AAAA"),
]


@case
def main() -> tuple[bool, str]:
    with small_lab(2, [person("ann")]) as lab:
        with consumer.running(lab, "" if FAULT else SSH_KEYS):
            consumer.await_entry(user("ann"))
            lab.save("s0", lambda link: link.modify_s(user("ann"), KEY))
            lab.save("s0", add(person("joiner")))
            arrived = until(lambda: consumer.has(user("joiner")), 8 if FAULT else 60)
            consumer.await_entry(user("ann"))
    return arrived, f"the joiner is {'in' if arrived else 'not in'} OpenLDAP"
