"""Two sites are linked by a WAN of 8 Mbit/s. During a cut, one saves 250 photos of 100 KB. Five
seconds after the heal, while they cross, a client there deletes a user and adds another. That
site is then reverted.

Expected: the two writes that were acknowledged after the heal survive. Seen: the site counts as
cut off until its backlog has drained, so both are lost. The control makes them after it has
drained. Refusing the two writes is no fix.

Cause: CutOff.listen ends a cut only once the WAN link has drained, and until then
CutOff.advance waives the second site for every new write.
"""

import os
import shutil
import time
from lib import ADD, DELETE, FAULT, SET, case, check, person, user
from sites_lib import Network, metric, site, small_lab, steady


@case
def main():
    with small_lab(
        6, 2, [person("leaver")] + [person(f"u{n}") for n in range(250)]
    ) as lab, Network(lab, 2) as network:
        steady(lab)
        ours = site(lab, 0, 2)
        for name in ours:
            lab("snapshot", name, "before")
        lab("partition", ",".join(ours))
        admin = lab.admin("s0")
        admin.save(
            (SET(user(f"u{n}"), jpegPhoto=os.urandom(100_000)) for n in range(250)),
            window=20,
        )
        network.wan(mbit=8 if FAULT else 0, delay=0.01)
        crossed = network.wan_bytes()
        lab("heal")
        time.sleep(5)
        if not FAULT:
            steady(lab)
        deleted, added = (
            admin.do(request).code == 0
            for request in (DELETE(user("leaver")), ADD(person("joiner")))
        )
        print(
            "counts as cut off:",
            [name for name in ours if metric(lab, name, "site_cut_off")],
            f"{network.wan_bytes() - crossed:,.0f} bytes have crossed since the heal",
        )
        lab.kill(*ours)
        for name in ours:
            shutil.rmtree(lab.dir / name / "data", ignore_errors=True)
            shutil.copytree(
                next((lab.dir / name).glob("*/before")), lab.dir / name / "data"
            )
            (lab.dir / name / "generation").write_text("reverted")
        network.wan()
        network.start(*ours)
        entries = lab.settle()
    lost = (deleted and user("leaver") in entries) + (
        added and user("joiner") not in entries
    )
    check(deleted and added, "writes are not saved after the heal")
    check(not lost, "writes that were acknowledged with the WAN up are lost")
    return f"{lost} of {deleted + added} writes that were acknowledged after the heal are lost"
