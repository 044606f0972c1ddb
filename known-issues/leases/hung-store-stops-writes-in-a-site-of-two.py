"""Two sites of two servers. Writes to the files of s2's store begin to hang, while its
journal still works, as when a few requests are lost on the way to the array. Clients of
its mate s0 go on saving photos.

Expected: as with a disk that hangs altogether, the site goes on without s2, and from
half a minute on s0 saves every write.

Today: once s2's memory tables are full it applies nothing more, but it stays a member
and passes /ready. Writes on s0 get timeLimitExceeded (3) for as long as the hang lasts,
but for the odd one. A site of three goes on. The control leaves out the hang.

Cause: DiskPace times only the journal's syncs. LayerStack.boundMemory makes the store's
writer wait for the hung flush, and nothing takes a server that has stopped applying for
a slow one.
"""

import collections
import os
import time

from kit.base import ADMIN, Lab, SET, case, check, person, until, user
from kit.faulty_disk import FaultyDisk, LEAN


@case
def main():
    with Lab(4, sites=2, entries=[person(f"p{n}") for n in range(200)], **LEAN) as lab:
        disk = FaultyDisk(lab, "s2")
        lab.settle()
        disk.fail("write sync", "*/entries/*", error=0, times=10**9)
        client = lab.admin("s0")
        for saved in range(0, 120, 2):  # megabytes
            if any(
                reply.code
                for reply in client.many(
                    SET(user(f"p{n}"), jpegPhoto=os.urandom(20_000)) for n in range(100)
                )
            ):
                break
        disk.struck()
        write = (
            lambda: lab.client("s0", ADMIN, lab.password)
            .do(SET(user("p0"), title=str(time.time())))
            .code
        )
        until(lambda: write() == 0, 20, 1)
        codes, end = [], time.time() + 30
        while time.time() < end:
            codes.append(write())
            time.sleep(1)
        check(not any(codes), "small writes on s0 go on failing")
        figure = f"after {saved} MB, small writes on s0 got {dict(collections.Counter(codes))}; s2's /ready says {lab.http('s2', '/ready')[0]}"
        disk.mend()
        return figure
