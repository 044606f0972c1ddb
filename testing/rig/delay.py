"""Joins two new network devices by a line with a delay, since not every kernel has netem."""

import errno
import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TUN, IFF_NO_PI, IFF_VNET_HDR = 0x1, 0x1000, 0x4000
TUN_F_CSUM, TUN_F_TSO4 = 0x1, 0x2
LARGEST_PACKET = 1 << 17


def new_device(name: str) -> int:
    """TCP's packets keep their usual size, but pass in bundles, or Python could not keep up."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), flags))
    fcntl.ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
    return device


def deliver(device: int, packet: bytes) -> None:
    """A device that is not up yet loses it."""
    try:
        os.write(device, packet)
    except OSError as error:
        if error.errno != errno.EIO:
            raise


def carry(one: int, other: int, seconds: float) -> None:
    line: deque[tuple[float, int, bytes]] = deque()
    while True:
        wait = max(0, line[0][0] - time.monotonic()) if line else None
        for device in select.select([one, other], [], [], wait)[0]:
            target = other if device == one else one
            packet = os.read(device, LARGEST_PACKET)
            line.append((time.monotonic() + seconds, target, packet))
        while line and line[0][0] <= time.monotonic():
            deliver(*line.popleft()[1:])


def main(one: str, other: str, round_trip_ms: str) -> None:
    devices = new_device(one), new_device(other)
    # A real line does not wait for a core.
    os.nice(-20)
    print(flush=True)
    carry(*devices, int(round_trip_ms) / 2000)


if __name__ == "__main__":
    main(*sys.argv[1:])
