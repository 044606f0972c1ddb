"""Servers as the playbook of docs/fleet.md makes them: `address = :7389`, a short host
name as Debian gives, and a certificate for that and for the full name, which is the one
that every recipe gives to clients. ldap1 signs for clones. ldap2 is cloned as ldap7.

Expected: clients can use ldap7.fernwood.example, or else the clone fails /ready or the
status says what is missing.

Today: the clone's new certificate names ldap7, ldap2 and ldap2.fernwood.example, but
not ldap7.fernwood.example. It passes /ready and `status --check`, and clients refuse
it. Renewals keep those names. The control gives ldap2's certificate a wildcard too.

Cause: Issuer.issue adds only the host of the server's address to the original's names,
and CertificateWatch.isForOthers checks only that host.
"""

from kit.base import FAULT, Stop, case, check, person, until, user
from kit.routine import DOMAIN, Fleet, NORTH, findings, let_sign


@case
def main():
    with Fleet([person("ann")], north=NORTH) as fleet:
        fleet.found(
            lambda: (
                let_sign(fleet, "ldap1"),
                FAULT or fleet.certify("ldap2", "*." + DOMAIN),
            )
        )
        if fleet.signs_in("ldap2." + DOMAIN, user("ann")):
            raise Stop("the original does not work by its full name")
        fleet["ldap2"].snapshot("image")
        clone, full = fleet["ldap7"], "ldap7." + DOMAIN
        clone.boot_from("image")
        if not until(lambda: fleet.signs_in("ldap7", user("ann")) == 0, 60, 0.5):
            raise Stop("the clone got no certificate: " + clone.log())
        works = until(lambda: fleet.signs_in(full, user("ann")) == 0, 20, 0.5)
        warned = any("certificate" in text for _, text in findings(fleet))
        check(
            works or warned or not clone.ready(),
            "the clone is ready, and clients refuse it by its full name",
        )
        return f"ldap7 shows {', '.join(clone.names())}; as {full}: {fleet.refusal_of_certificate(full) or 'accepted'}"
