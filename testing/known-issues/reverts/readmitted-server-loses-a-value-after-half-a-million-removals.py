"""A site of two is cut off, and saves a new value of a list, and a new location, in one
write. An operator removes its servers. The list then has 550,000 other values added and
removed. The site turns up again, and is readmitted with its disks.

Expected: the write arrives whole.

Today: `readmit` refuses, and names the list. With --accept-loss the location arrives and
the value does not. The control has 10,000 removals.

Cause: once removals take half of the entry's room, Forgetting no longer waits for a
removed server, and what it writes ends every older edit of the attribute.
"""

import time

import ldap

from kit.base import BASE, FAULT, MOD, Stop, case, check
from kit.core import tiny_lab
from kit.restores import done
from kit.sites import steady

LIST, FAR = f"cn=allowed,{BASE}", ("s1", "s3")


@case
def main():
    with tiny_lab(
        5,
        2,
        [(LIST, {"objectClass": "device", "cn": "allowed", "description": "first"})],
    ) as lab:
        steady(lab)
        lab.settle()
        lab("partition", "s0,s2,s4", ",".join(FAR))
        lab.admin("s1").must(
            (
                "modify_ext",
                LIST,
                [
                    (ldap.MOD_ADD, "description", [b"from-afar"]),
                    (ldap.MOD_REPLACE, "l", [b"afar"]),
                ],
            )
        )
        lab("stop", *FAR)
        done(lab.command("remove", *FAR, "--server", "s0"))
        near = lab.admin("s0")
        for turn in range(55 if FAULT else 1):
            batch = [f"value-{turn}-{n}" for n in range(10_000)]
            near.save(
                [
                    MOD(LIST, "add", "description", batch),
                    MOD(LIST, "delete", "description", batch),
                ],
                1,
            )
        for turn in range(8):
            time.sleep(1)
            near.save(
                [
                    MOD(LIST, "add", "description", f"late-{turn}"),
                    MOD(LIST, "delete", "description", f"late-{turn}"),
                ],
                1,
            )
        lab("heal")
        code, said = lab.command("readmit", *FAR, "--server", "s0")
        if bool(code and "cn=allowed" in said) != bool(FAULT):
            raise Stop("readmit must refuse exactly if an edit may be lost: " + said)
        if code:
            done(lab.command("readmit", *FAR, "--server", "s0", "--accept-loss"))
        lab("start", *FAR)
        steady(lab)
        entry = lab.settle()[LIST]
        if entry.get("l") != ["afar"]:
            raise Stop("the write did not arrive at all")
        check("from-afar" in entry["description"], "half of a saved write has vanished")
    return f"the list is {entry['description']}, and its location {entry['l']}"
