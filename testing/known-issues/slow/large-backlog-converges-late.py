"""One of three servers has 2M generated changes that the others lack, and comes back. To keep this
cheap, the three share one core. (Control: 100,000.)

Expected: all show the same entries within 60 s of its return, however long the backlog. Seen:
they do not.

Cause: changes that are in no layer yet are applied one by one, so the time grows with their number.
"""

import os
import subprocess
import time

from case import FAULT, case, temp, until
from entries import BASE, add, entry, read
from small_lab import small_lab
from harness.lab import LAUNCHER

LAST = entry(f"ou=last,{BASE}", objectClass="organizationalUnit", ou="last")


def bench(*words: str) -> None:
    subprocess.run([str(LAUNCHER), "bench", *words, "--entries=20000"], check=True)


@case
def main() -> tuple[bool, str]:
    folder, changes = temp(), 2_000_000 if FAULT else 100_000
    os.environ["RATCHET_JAVA_OPTS"] = "-Xmx1g"
    bench("generate", f"--out={folder}/hospital.ldif")
    with small_lab(3, file=folder / "hospital.ldif") as lab:
        lab.lab("stop", "s0")
        bench(
            "backlog",
            str(lab.data("s0")),
            f"--changes={changes}",
            f"--out={folder}/backlog",
        )
        core = min(os.sched_getaffinity(0))
        os.sched_setaffinity(0, [core])
        for pid in map(lab.pid, ("s1", "s2")):
            subprocess.run(
                ["taskset", "-apc", str(core), str(pid)], capture_output=True
            )
        lab.lab("start", "s0")

        def converged() -> bool:
            lab.succeeds("s0", add(LAST))  # It follows the backlog everywhere.
            return all(lab.succeeds(server, read(LAST[0])) for server in lab.urls)

        began = time.monotonic()
        done = until(converged, 61)
        seconds = time.monotonic() - began
        assert all(lab.page(server, "live") is not None for server in lab.urls)
    seen = f"{changes:,} changes {'took' if done else 'are not shown after'} {seconds:.0f} s"
    return done and seconds <= 60, seen
