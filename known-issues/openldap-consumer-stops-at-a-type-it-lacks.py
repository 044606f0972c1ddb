"""OpenLDAP consumes the change feed. Ann is given an SSH key, and then a joiner is
added. (Control: OpenLDAP has the definitions for SSH keys.)

Expected: the joiner reaches OpenLDAP. Seen: it fails at Ann's entry on every retry.

Cause: the feed cannot know the consumer's schema, and OpenLDAP does not skip an entry.
"""

from lib import ADD, FAULT, SET, case, check, person, until, user
from sites_lib import small_lab
from slapd_lib import consumer

SSH_KEYS = """attributetype ( 1.3.6.1.4.1.24552.500.1.1.1.13 NAME 'sshPublicKey'
  EQUALITY octetStringMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.40 )
objectclass ( 1.3.6.1.4.1.24552.500.1.1.2.0 NAME 'ldapPublicKey' AUXILIARY MAY sshPublicKey )"""


@case
def main():
    with small_lab(2, entries=[person("ann")]) as lab:
        admin = lab.admin()
        with consumer(lab, "" if FAULT else SSH_KEYS) as copy:
            copy.await_entry(user("ann"))
            classes = ["inetOrgPerson", "ldapPublicKey"]
            admin.must(
                SET(user("ann"), objectClass=classes, sshPublicKey="ssh-ed25519 AAAA")
            )
            admin.must(ADD(person("joiner")))
            arrived = until(lambda: copy.has(user("joiner")), 8)
            copy.await_entry(user("ann"))
    check(arrived, "a new entry does not reach the consumer")
    return f"the joiner is {'in' if arrived else 'not in'} OpenLDAP"
