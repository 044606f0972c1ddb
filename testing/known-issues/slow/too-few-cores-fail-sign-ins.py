"""The demo runs five servers and their load on one core. (Control: on all that the script has.)

Expected: every sign-in is answered. Seen: clients give up after 15 s.

Cause: the servers and the load need more processor time than there is.
"""

import os
import re
import subprocess

from case import FAULT, case, temp
from small_lab import small_lab
from harness.lab import LAUNCHER

ENTRIES = "--entries=2000"
LOAD = "--writes=30", "--clones=2", "--seconds=2"


@case
def main() -> tuple[bool, str]:
    file = temp() / "hospital.ldif"
    subprocess.run(
        [str(LAUNCHER), "bench", "generate", f"--out={file}", ENTRIES], check=True
    )
    if FAULT:
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    with small_lab(3, file=file) as lab:
        story = lab.operate("demo", ENTRIES, *LOAD).stdout
    failed = re.search(r"^sign-ins +\S+ +(\S+)", story, re.M)
    assert failed, story
    return failed[1] == "0", f"{failed[1]} sign-ins failed"
