"""The audit log goes to rsyslog, as docs/operating.md sets it up. The collector's machine
loses its power, so packets to it vanish and no connection is closed. Twenty accounts
are added. 75 s later the server is restarted, with no revert, and then the collector is
back.

Expected: the status warns meanwhile, and the collector gets all twenty lines in the
end.

Today: the status and ratchet_audit_syslog_failing show nothing, and the lines are never
sent. The mark that the collector gets says that lines may be "missing if it was
reverted", which it was not. The control stops rsyslog on a machine that stays up.

Cause: AuditSender.connect saves Unconfirmed.afterClose, which counts a line as
delivered once it is 10 s old, even if TCP has had no acknowledgement of it.
AuditSender.watch sees a stall only once the socket's buffer is full, or after TCP's own
quarter of an hour.
"""

import signal

from kit.base import ADD, ADMIN, FAULT, Stop, case, check, person, until
from kit.routine import DOMAIN, Fleet, NORTH, findings, must, sh


@case
def main():
    with Fleet([person("ann")], north=NORTH) as fleet:
        fleet.found()
        collector, file = fleet.collector()
        must(fleet("settings", "set", "audit-syslog", f"logs.{DOMAIN}:6514"))
        admin = fleet.connect("ldap1", ADMIN, fleet.password)
        add = lambda uid: admin.add_s(*ADD(person(uid))[1:])
        add("first")
        if not until(lambda: "uid=first," in file.read_text(), 30):
            raise Stop("the collector gets nothing")
        if FAULT:
            sh(
                "nft 'add table ip off; add chain ip off in { type filter hook input priority 0; }; add rule ip off in tcp dport 6514 drop; "
                "add chain ip off out { type filter hook output priority 0; }; add rule ip off out tcp sport 6514 drop'"
            )
        collector.kill()
        collector.wait()
        for n in range(20):
            add(f"new{n}")
        warned = until(
            lambda: any(
                "audit" in text and "ldap1:7389" in names
                for names, text in findings(fleet)
            ),
            75,
            2,
        )
        check(warned, "the status did not warn in 75 s")
        fleet["ldap1"].stop(signal.SIGTERM)
        fleet["ldap1"].start()
        fleet.healthy()
        sh("nft flush ruleset")
        fleet.collector()
        fleet.connect("ldap1", ADMIN, fleet.password).add_s(*ADD(person("last"))[1:])
        if not until(lambda: "uid=last," in file.read_text(), 60):
            raise Stop("the collector gets nothing after its return")
        missing = sum(f"uid=new{n}," not in file.read_text() for n in range(20))
        check(not missing, "lines never reached the collector")
        return f"{missing} of 20 lines are missing, and the status {'warned' if warned else 'did not warn'}"
