"""While an OpenLDAP consumer without a filter is stopped, 300 units, each with a person,
swap names in pairs. (Control: 20 do.)

Expected (docs/known-issues.md): it keeps glue only with a filter, after a lost connection,
or if a unit is emptied by moves and deleted.

Today: it keeps over 200 hidden entries of the class glue for good. Clients see none.

Cause: OpenLdapDelivery.sweep runs after every 256 cleared names, and forgets its glue. A
placeholder that still holds children, which are sent later in the pass, is no leaf yet.
"""

import subprocess
import time
from pathlib import Path

import consumer

from case import FAULT, case, temp
from entries import PEOPLE, add, person, rename, unit, user
from small_lab import SmallLab, small_lab

UNITS = 300 if FAULT else 20


def named(name: object) -> str:
    return f"ou=u{name},{PEOPLE}"


def catch_up(lab: SmallLab, folder: Path, mark: str) -> None:
    with consumer.running(lab, folder=folder):
        time.sleep(3)
        lab.save("s0", add(person(mark)))
        consumer.await_entry(user(mark))
        time.sleep(2)


@case
def main() -> tuple[bool, str]:
    entries = [unit(f"u{n}", PEOPLE) for n in range(UNITS)]
    entries += [person(f"p{n}", f"uid=p{n},{named(n)}") for n in range(UNITS)]
    with small_lab(2, entries) as lab:
        catch_up(lab, folder := temp(), "first")
        admin = lab.admin()
        for n in range(0, UNITS, 2):
            for old, new in (n, "x"), (n + 1, n), ("x", n + 1):
                admin.must(rename(named(old), named(new)))
        catch_up(lab, folder, "second")
    stored = subprocess.check_output(
        ["/usr/sbin/slapcat", "-f", folder / "slapd.conf"], text=True
    )
    glue = stored.count("structuralObjectClass: glue")
    return not glue, f"it holds {glue} entries of glue"
