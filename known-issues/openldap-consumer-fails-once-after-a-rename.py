"""OpenLDAP consumes the change feed, and cn=ann+uid=ann is renamed to cn=ann.
(Control: her old name is uid=ann.)

Expected: OpenLDAP follows without an error. Seen: it logs noSuchAttribute (16), and goes on
only at its next retry.

Cause: OpenLDAP deletes a value of such an old RDN twice, and the feed does not know the old RDN.
"""

import re

from lib import ADD, FAULT, PEOPLE, RENAME, case, check, person, user
from sites_lib import small_lab
from slapd_lib import consumer


@case
def main():
    old = f"cn=ann+uid=ann,{PEOPLE}" if FAULT else user("ann")
    new = f"cn=ann,{PEOPLE}"
    with small_lab(2, entries=[(old, person("ann", cn=["ann", "Ann Lee"])[1])]) as lab:
        admin = lab.admin()
        with consumer(lab) as copy:
            copy.await_entry(old)
            admin.must(RENAME(old, new))
            copy.await_entry(new)
            admin.must(ADD(person("joiner")))
            copy.await_entry(user("joiner"))
            errors = re.findall(r".*failed \(16\)", copy.log.read_text())
    check(not errors, "the consumer failed")
    return f"OpenLDAP logged {len(errors)} failures"
