"""A faulty application keeps opening connections, asks on each for an entry of 1 MB twenty
times, and never reads the answers. Meanwhile ann reads that entry once a second, and
allows each read 30 s.

Expected: the connections that hold the memory lose it, and ann's reads are answered in
their turn.

Today: her reads wait for 10 s and get busy (51), for as long as the flood lasts. The
control leaves out the flood.

Cause: searches that wait for memory form no queue. Each time that Reclaimer closes a
connection, any of the flood's waiting searches takes the room.
"""

import collections
import os
import time

from kit.base import FAULT, Lab, READ, case, check, later, person, user
from kit.heavy import SMALLEST


@case
def main():
    with Lab(
        2,
        entries=[
            person("ann"),
            person("app"),
            person("bo", jpegPhoto=os.urandom(1 << 20)),
        ],
        **SMALLEST,
    ) as lab:
        ann, end, codes = (
            lab.client("s0", user("ann"), "pw", timeout=30),
            time.time() + 45,
            [],
        )

        def flood():
            connections = collections.deque()
            while FAULT and time.time() < end:
                connections.append(
                    client := lab.client("s0", user("app"), "pw", receive_buffer=4096)
                )
                for _ in range(20):
                    client.send(READ(user("bo"), "jpegPhoto"))
                time.sleep(0.02)

        for _ in range(3):
            later(flood)
        time.sleep(5)
        while time.time() < end:
            codes.append(ann.do(READ(user("bo"), "jpegPhoto")).code)
            time.sleep(1)
        check(not any(codes), "ann's reads failed")
        return f"her reads got {dict(collections.Counter(codes))}; {lab.survived()}"
