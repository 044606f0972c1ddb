"""Two sites of two are cut apart, and each adds a joiner. `ratchet backup FILE` runs on
the hosts of s0 and of s1, going by each server's own configuration, as the nightly
timer does.

Expected: "During a cut it backs up the side with most voters; use --server for the
other side", so both files hold the same joiner.

Today: each host backs up its own side. Both commands do exit 1, and name the site that
they lack. The control names the cluster with --lab.

Cause: ClusterOptions.Connection.server chooses only among the first contacts. Those are
all servers with --lab, but one with a configuration or one --url.
"""

import re

from kit.base import ADD, FAULT, case, check, person, ratchet, temp
from kit.restores import done
from kit.sites import small_lab


@case
def main():
    with small_lab(4, 2) as lab:
        for side, uid in zip(lab.split(), ("here", "there")):
            side.must(ADD(person(uid)))
        held = []
        for name in "s0", "s1":
            ratchet(
                "backup",
                file := temp() / "backup",
                *(
                    ("--config", lab.dir / name / "ratchet.conf")
                    if FAULT
                    else ("--lab", lab.dir)
                ),
            )
            held.append(
                re.findall(
                    r"^uid: (\w+)", done(ratchet("export", "--backup", file)), re.M
                )
            )
    check(held[0] == held[1], "one host backs up the side without most voters")
    return f"the two backups hold {held}"
