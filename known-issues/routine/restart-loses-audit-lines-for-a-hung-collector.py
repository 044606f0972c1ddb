"""The audit log goes to rsyslog, which then hangs. A host that has lost its power, or a
WAN that drops packets, is as silent. A server takes 20 writes, and 15 s later is
restarted, with no revert. Then the collector is killed and started again. (Control: the
server is not restarted.)

Expected: the collector gets all 20 lines.

Today: it never gets them, though they are in the server's file. The status did not
warn, and the gap message says that lines are missing only "if it was reverted".

Cause: AuditSender.connect saves Unconfirmed.afterClose, which passes any line that is
10 s old, although it is still in a socket's buffer. Only a break that this process sees
goes back to afterBreak.

It needs rsyslog.
"""

import signal
import time

from kit.base import FAULT, Lab, PEOPLE, SET, Stop, case, check, person, until, user
from kit.specs import Rsyslog, SMALL


@case
def main():
    with Lab(3, entries=[person("bob")], **SMALL) as lab, Rsyslog(lab) as collector:
        admin = lab.admin()
        collector.process.send_signal(signal.SIGSTOP)
        admin.save([SET(user("bob"), description=str(n)) for n in range(20)], 1)
        time.sleep(15)
        warns = "ratchet_audit_syslog_failing 1" in lab.http("s0", "/metrics")[1]
        if FAULT:
            lab("stop", "s0")
            lab("start", "s0")
        collector.__exit__()
        collector.start()
        lab.admin().must(SET(PEOPLE, description="afterwards"))
        if not until(
            lambda: any(f'"target":"{PEOPLE}"' in line for line in collector.lines()),
            40,
            0.5,
        ):
            raise Stop("the server sends nothing to the new collector")
        lost = len([line for line in collector.lacking("s0") if user("bob") in line])
        check(
            not lost,
            f"{lost} lines never arrive; during the hang the server {'warned' if warns else 'did not warn'}",
        )
    return f"the collector lacks {lost} of 20 lines"
