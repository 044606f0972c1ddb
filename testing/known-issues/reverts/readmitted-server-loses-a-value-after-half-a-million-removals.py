"""A site of two is cut off, and saves a new value of a list, and a new location, in one
write. An operator removes its servers. The list then has 550,000 other values added and
removed. The site turns up again, and is readmitted with its disks.

Expected: the write arrives whole.

Today: `readmit` refuses, and names the list. With --accept-loss the location arrives and
the value does not, but the history lists it. The control has 10,000 removals.

Cause: once removals take half of the entry's room, Forgetting no longer waits for a
removed server, and what it writes ends every older edit of the attribute.
"""

import time

import ldap

from case import FAULT, case, require
from entries import BASE, entry, modify, values
from small_lab import Client, small_lab

LIST, FAR = f"cn=allowed,{BASE}", ("s1", "s3")


def add_and_delete(client: Client, texts: list[str]) -> None:
    for how in ldap.MOD_ADD, ldap.MOD_DELETE:
        client.must(modify(LIST, (how, "description", texts)))


@case
def main() -> tuple[bool, str]:
    allowed = entry(LIST, objectClass="device", cn="allowed", description="first")
    with small_lab(5, [allowed], "--sites=2") as lab:
        lab.settle()
        lab.lab("partition", "s0,s2,s4", ",".join(FAR))
        edits = (ldap.MOD_ADD, "description", "from-afar"), (
            ldap.MOD_REPLACE,
            "l",
            "afar",
        )
        lab.admin("s1").must(modify(LIST, *edits))
        lab.lab("stop", *FAR)
        lab.operate("remove", *FAR, "--server", "s0").check_returncode()
        near = lab.admin("s0")
        for turn in range(55 if FAULT else 1):
            add_and_delete(near, [f"value-{turn}-{n}" for n in range(10_000)])
        for turn in range(8):
            time.sleep(1)
            add_and_delete(near, [f"late-{turn}"])
        lab.lab("heal")
        readmit = "readmit", *FAR, "--server", "s0"
        said = lab.operate(*readmit)
        refused = bool(said.returncode) and "cn=allowed" in said.stdout + said.stderr
        assert refused == FAULT, "readmit must refuse exactly if an edit may be lost"
        if said.returncode:
            lab.operate(*readmit, "--accept-loss").check_returncode()
        lab.lab("start", *FAR)
        require(lambda: lab.admin().must(values(LIST, "l")) == ["afar"], "the write")
        its_edits = "history", LIST, "--on", "s1", "--server", "s0"
        require(
            lambda: "+ description: from-afar" in lab.operate(*its_edits).stdout,
            "the edit in the history",
        )
        listed = lab.admin().must(values(LIST, "description"))
    return "from-afar" in listed, f"the location has arrived, and the list is {listed}"
