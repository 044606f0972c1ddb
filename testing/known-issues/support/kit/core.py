"""What the cases about the replication core share."""

import re
import time

from ldap.controls.libldap import AssertionControl

from kit.base import ADD, Lab, PEOPLE, SET, Stop, together


def IF(condition):
    return AssertionControl(True, condition)


def tiny_lab(servers, sites=1, entries=(), settings=()):
    return Lab(
        servers,
        sites=sites,
        entries=entries,
        heap="384m",
        settings=("cache-size=32M", *settings),
    )


def find_owner(lab, through="s0"):
    """Makes a conditional write, and names the server that carried it out."""
    together(lab.admin, lab.ports)
    lab.admin(through).must(SET(PEOPLE, description="who owns?"), IF("(objectClass=*)"))
    said = {
        name: re.findall(
            r"^(\S+).*(now makes|handed over) the.* conditional writes",
            lab.log(name),
            re.M,
        )
        for name in lab.ports
    }
    owners = sorted(
        (lines[-1][0], name)
        for name, lines in said.items()
        if lines and lines[-1][1] == "now makes"
    )
    if not owners:
        raise Stop("no server says that it is the owner")
    return owners[-1][1]


def cut(network, name, others, on=True):
    """Holds all that this server and those send each other, at one instant. Ending the cut drops what was held."""
    for other in others:
        if not on:
            network.reset(name, other)
    time.sleep(0.1 * (not on))
    for other in others:
        network.link(name, other, hold=on)
        network.link(other, name, hold=on)


def unique(lab, attribute):
    together(lab.admin, lab.ports)
    lab.admin().must(
        ADD(
            (
                "cn=unique,cn=config",
                {
                    "objectClass": "ratchetUniqueRule",
                    "cn": "unique",
                    "ratchetAttribute": attribute,
                },
            )
        )
    )
    time.sleep(1)
