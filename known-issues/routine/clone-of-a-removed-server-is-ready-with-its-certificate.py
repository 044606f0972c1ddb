"""Each server has its own certificate, and ldap1 signs for clones. An image is taken of
ldap3, which later dies and is removed. Its replacement, ldap7, is a clone of that
image, and gets the new secret by hand as docs/secrets.md says.

Expected: ldap7 gets a certificate for its own name, and fails /ready until then.

Today: once it has caught up it stops asking for one. It passes /ready and `status
--check` with ldap3's certificate, and every client that names it refuses it. It asks
again only in that certificate's last month. The control removes ldap4 instead, so ldap3
is still listed.

Cause: CertificateWatch.isForOthers takes a certificate that names no present member for
a balancer's. Removed servers do not count, nor does the server that this one knows
itself to be a clone of.
"""

from kit.base import FAULT, Stop, case, check, person, until, user
from kit.routine import Fleet, NORTH, let_sign, sh


@case
def main():
    with Fleet([person("ann")], north=NORTH + ["ldap4"]) as fleet:
        fleet.found(lambda: let_sign(fleet, "ldap1"))
        fleet["ldap3"].snapshot("image")
        dead = "ldap3" if FAULT else "ldap4"
        fleet[dead].stop()
        fleet.servers.remove(dead)
        if not until(
            lambda: "now accepts only" in fleet("remove", dead + ":7389")[1], 60, 1
        ):
            raise Stop("the removal failed")
        clone = fleet["ldap7"]
        clone.boot_from("image")
        if not until(lambda: "cluster secret" in clone.log()):
            raise Stop("the clone did not ask for the secret")
        sh(f"cp {fleet.safe}/credentials/cluster-secret.pem {clone.credentials}")
        if not until(lambda: "serving, after" in clone.log()):
            raise Stop("the clone does not serve: " + clone.log())
        check(
            until(lambda: fleet.signs_in("ldap7", user("ann")) == 0, 45, 0.5),
            "clients refuse the clone's certificate after 45 s",
        )
        return f"ldap7 shows {', '.join(clone.names())}; /ready says {clone.http('/ready')[0]}, and `status --check` exits {fleet('status', '--check')[0]}"
