"""A certificate is renewed, and only ldap.crt reaches the server, which keeps its old key.
A key that the server's user cannot read, or a certificate-command that fails half-way,
leaves the same state.

Expected: the server goes on with its last good pair on every port, and the status says
that the files need mending, as it does for a bad cluster-secret.pem. At the least,
`status --check` does not pass while the server is out of its balancer and cannot start
again.

Today: LDAP keeps the old pair, but /ready, /metrics and the console stop answering, so
HAProxy drops the server and ends its connections. `status --check` passes with no
finding, so a renewal script goes on to the other servers. At the next restart or power
cut each of them exits at once. The control copies both files.

Cause: AdminTls takes up the new files without checking that they belong together. The
LDAP listener only logs its refusal, and CertificateWatch.alarms looks only at the
certificate in use.
"""

import signal
import time

from kit.base import FAULT, Stop, case, check, person, until, user
from kit.routine import Fleet, NORTH, findings, must, sh


@case
def main():
    with Fleet([person("ann")], north=NORTH) as fleet:
        fleet.found()
        host, new = fleet["ldap2"], fleet.safe / "ldap2"
        if not until(host.ready):
            raise Stop("ldap2 is not ready")
        must(
            fleet.run(
                "certificate",
                "--authority",
                fleet.safe / "credentials-authority",
                "--out",
                new,
            )
        )
        sh(
            f"tar -C {new} -c ldap.crt {'' if FAULT else 'ldap.key'} | tar -C {host.credentials} -x"
        )
        time.sleep(10)
        bind, ready = fleet.signs_in("ldap2", user("ann")), host.http("/ready")[0]
        warned = until(
            lambda: any("ldap2:7389" in names for names, _ in findings(fleet)),
            15 * FAULT,
            1,
        )
        status = fleet("status", "--check")[0]
        check(ready or bind, "/ready gives no answer, although the server serves")
        host.stop(signal.SIGTERM)
        host.start()
        until(lambda: host.process.poll() is not None or host.ready())
        check(
            warned or host.ready(),
            "the status said nothing, and the server cannot start",
        )
        return f"a bind gets {bind}, /ready {ready or 'no answer'}, `status --check` exits {status}, and after a restart it {'serves' if host.ready() else 'has exited'}"
