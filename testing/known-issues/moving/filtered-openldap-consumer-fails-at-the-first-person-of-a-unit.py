"""An OpenLDAP consumer takes only the base and people. While its search persists, a unit gets
its first person. (Control: the unit already has one.)

Expected (docs/feed.md): it follows without an error.

Today: it logs noSuchObject (32), drops its connection, and goes on only at its next retry.

Cause: OpenLDAP makes no glue for a missing parent of an entry that comes while the search
persists, and OpenLdapDelivery.sendWithAncestors sends no ancestor that the filter leaves out.
"""

import time

import consumer

from case import FAULT, case
from entries import BASE, add, person, unit, user
from small_lab import small_lab


@case
def main() -> tuple[bool, str]:
    ann = f"uid=ann,ou=ward,{BASE}" if FAULT else user("ann")
    with small_lab(2, [unit("ward"), person("bob")]) as lab, consumer.running(
        lab, wanted="(|(dc=*)(sn=*))"
    ) as log:
        consumer.await_entry(user("bob"))
        time.sleep(2)
        lab.save("s0", add(person("ann", ann)))
        consumer.await_entry(ann)
        errors = log.read_text().count("rc 32 retrying")
    return not errors, f"it failed {errors} times"
