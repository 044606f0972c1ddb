"""Three servers. While s2 is cut off, s0 restarts and adds 350,000 groups. Then s1's disk is
rolled back at block level, under the same token, and the cut moves to s0. s1 adds 350,000
groups too. The control changes s1's token. It needs root, for a loop device.

Expected: no gidNumber is given out twice. Seen: both sides draw their pools from the same
8,192, so 171 pools on each side share three or four, of 2,048 numbers each.

Cause: the reverted voter has forgotten its grants, and Pools.claim draws from the same 8,192
free pools on both sides.
"""

import subprocess
import time
from lib import ADD, FAULT, Lab, SEARCH, case, check, forked, group, person, temp, until

COUNT, CLIENTS = 350_000, 4
shell = lambda *words: subprocess.run(
    list(map(str, words)), check=True, capture_output=True
)


def numbers(lab, name):
    """Adds the groups on that server, and returns the numbers that it gave them."""

    def add(n):
        lab.admin(name).save(
            (
                ADD(
                    (
                        group(cn := f"{name}-{i}"),
                        {"objectClass": "posixGroup", "cn": cn},
                    )
                )
                for i in range(n, COUNT, CLIENTS)
            ),
            500,
        )

    with forked(add, range(CLIENTS)) as results:
        results()
    return {
        entry["gidnumber"][0]
        for _, entry in lab.admin(name)
        .must(SEARCH(f"(cn={name}-*)", "gidNumber"))
        .entries
    }


@case
def main():
    with Lab(3, entries=[person("ada")]) as lab:
        data, disk, snapshot = lab.dir / "s1/data", temp() / "disk", temp() / "snapshot"
        mount = lambda: shell("mount", "-o", "loop", disk, data)
        try:
            lab("stop", "s1")
            shell("mkfs.ext4", "-q", "-d", data, disk, "1500M")
            mount()
            lab("start", "s1")
            lab.admin("s1")
            time.sleep(3)
            lab("partition", "s2")
            lab("stop", "s1")
            shell("umount", data)
            shell("cp", "--sparse=always", disk, snapshot)
            mount()
            lab("stop", "s0")
            lab("start", "s0", "s1")
            first = numbers(lab, "s0")

            lab.kill("s1")
            shell("umount", data)
            snapshot.replace(disk)
            mount()
            lab("partition", "s0")
            if not FAULT:
                (lab.dir / "s1/generation").write_text("another")
            lab("start", "s1")
            if not until(lambda: lab.serves("s1"), 15):
                lab("heal")
            second = numbers(lab, "s1")
        finally:
            lab.kill("s1")
            subprocess.run(["umount", data], capture_output=True)
    check(not first & second, "numbers were given out twice")
    return f"{len(first & second)} numbers repeat, of {len(first)} and {len(second)}"
