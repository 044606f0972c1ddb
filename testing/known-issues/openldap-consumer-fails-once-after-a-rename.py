"""OpenLDAP consumes the change feed, and cn=ann+uid=ann is renamed to cn=ann.
(Control: her old name is uid=ann.)

Expected: OpenLDAP follows without an error. Seen: it logs noSuchAttribute (16), and goes on
only at its next retry.

Cause: OpenLDAP deletes a value of such an old RDN twice, and the feed does not know the old RDN.
"""

import consumer
from case import FAULT, case
from entries import PEOPLE, add, person, user
from small_lab import small_lab


@case
def main() -> tuple[bool, str]:
    old = f"cn=ann+uid=ann,{PEOPLE}" if FAULT else user("ann")
    ann = person("ann", old)
    ann[1]["cn"].append(b"Ann Lee")
    with small_lab(2, [ann]) as lab, consumer.running(lab) as log:
        consumer.await_entry(old)
        lab.save("s0", lambda link: link.rename_s(old, "cn=ann"))
        consumer.await_entry(f"cn=ann,{PEOPLE}")
        lab.save("s0", add(person("joiner")))
        consumer.await_entry(user("joiner"))
        errors = log.read_text().count("failed (16)")
    return not errors, f"OpenLDAP logged {errors} failures"
