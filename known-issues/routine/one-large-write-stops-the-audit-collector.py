"""The audit log goes to rsyslog, set up by the manual's recipe. A job adds 4,000 members
to a group in one request, with a modification for each. The administrator then makes 20
ordinary changes. (Control: 100 members.)

Expected: within 30 s the collector has each of the 20 lines as a message of its own.

Today: it has none of them, and the status does not warn. The job's line has over
200,000 bytes, at which rsyslog gives up counting octets and waits for a line feed,
which the server never sends. It gathers what follows into one message, and writes
nothing until that has 1 MB. No line is sent again.

Cause: AuditLog.Event.shownDetail has no bound for a write that succeeds, and
Collector.write sends any line as one frame.

It needs rsyslog.
"""

import ldap
import ldap.ldapobject
import ldap.syncrepl

from kit.base import (
    FAULT,
    Lab,
    SET,
    case,
    check,
    encoded,
    group,
    person,
    team,
    until,
    user,
)
from kit.specs import Rsyslog, SMALL


@case
def main():
    staff = [person(f"u{n}") for n in range(4000 if FAULT else 100)]
    with Lab(
        3, entries=[person("bob"), team("staff", user("bob")), *staff], **SMALL
    ) as lab, Rsyslog(lab) as collector:
        admin = lab.admin()
        admin.must(
            (
                "modify_ext",
                group("staff"),
                [(ldap.MOD_ADD, "member", encoded(dn)) for dn, _ in staff],
            )
        )
        admin.save([SET(user("bob"), description=str(n)) for n in range(20)], 1)
        later_lines = lambda: [
            line for line in collector.lacking("s0") if user("bob") in line
        ]
        until(lambda: not later_lines(), 30, 1)
        warns = "ratchet_audit_syslog_failing 1" in lab.http("s0", "/metrics")[1]
        longest = max(map(len, (lab.dir / "s0/audit.log").read_text().splitlines()))
        check(
            not (lost := len(later_lines())),
            f"{lost} later lines have not arrived, and the server {'warns' if warns else 'does not warn'}",
        )
    return f"after a line of {longest:,} bytes the collector lacks {lost} of 20 lines"
