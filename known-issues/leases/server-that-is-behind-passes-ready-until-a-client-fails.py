"""Three servers, and a client that writes through s0. s2 has no client just now, as a
balancer's backup has none, and its disk fills. After 20 s the balancer asks s2's
/ready, and then sends it a sign-in.

Expected: a server that is behind, and so says busy (51), fails /ready.

Today: /ready says 200, and the sign-in gets busy after 2 s. Only that failure makes
/ready fail. The control leaves the disk alone.

Cause: ReadinessCheck.troubleIn goes by ReadLeases.isBehind, which learns of a floor
only by asking for a lease, and it asks only while clients read. A full disk does not
count by itself.
"""

import os
import subprocess
import time

from kit.base import FAULT, Stop, case, check, person, temp, until, user
from kit.core import tiny_lab
from kit.sites import Writes

FULL = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/statvfs.h>
#include <unistd.h>
int statvfs64(const char *path, struct statvfs64 *disk) {  /* nearly no room, while the file exists */
  int code = ((int (*)(const char *, struct statvfs64 *)) dlsym(RTLD_NEXT, "statvfs64"))(path, disk);
  if (!access(getenv("CASE_FULL"), F_OK)) disk->f_bavail = disk->f_bfree = 100;
  return code;
}
int statvfs(const char *path, struct statvfs *disk) { return statvfs64(path, (struct statvfs64 *) disk); }
"""


@case
def main():
    with tiny_lab(3, entries=[person("s0")]) as lab:
        subprocess.run(
            [
                "gcc",
                "-shared",
                "-fPIC",
                "-xc",
                "-",
                "-o",
                (folder := temp()) / "full.so",
            ],
            input=FULL.encode(),
            check=True,
        )
        lab("stop", "s2")
        os.environ.update(
            LD_PRELOAD=str(folder / "full.so"), CASE_FULL=str(folder / "full")
        )
        lab("start", "s2")
        del os.environ["LD_PRELOAD"]
        if not until(lambda: lab.http("s2", "/ready")[0] == 200, 60, 0.5):
            raise Stop("s2 is not ready before any fault")
        with Writes(lab, ["s0"], 0.1):
            time.sleep(2)
            if FAULT:
                (folder / "full").touch()
            time.sleep(20)
            ready, code = lab.http("s2", "/ready")[0], lab.signs_in("s2", user("s0"))
            if FAULT and "less than min-free-space" not in lab.log("s2"):
                raise Stop("s2 did not find its disk full")
    check(
        ready != 200 or code == 0, "a server that cannot answer says that it is ready"
    )
    return f"/ready said {ready}, and the sign-in then got {code}"
