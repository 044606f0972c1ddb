"""Power cuts: whatever a server has not synced is gone."""

import fcntl
import os
import struct
from pathlib import Path

from host import Host
from moves import Moves
from small_disk import move_off, move_onto, run

POSSIBLE = os.access("/dev/loop-control", os.W_OK)
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
CUTS = 5


class FragileDisk:
    """An ext4 file system of its own under a server's data directory."""

    def __init__(self, host: Host, server: str) -> None:
        self._data = host.data(server)
        self._file, self._mount = host.new_image(), host.new_image()

    def move_in(self) -> None:
        self._mount.mkdir()
        run("mkfs.ext4", "-q", "-N", 10_000, _sparse(self._file))
        run("mount", "-o", "loop", self._file, self._mount)
        move_onto(self._mount, self._data)
        run("sync", "--file-system", self._mount)

    def cut(self) -> None:
        root = os.open(self._mount, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH)
        os.close(root)

    def switch_on(self) -> None:
        run("umount", self._data, self._mount)
        run("mount", "-o", "loop", self._file, self._mount)
        run("mount", "--bind", self._mount / "data", self._data)

    def move_out(self) -> None:
        move_off(self._mount, self._data)
        self._file.unlink()


def _sparse(file: Path) -> Path:
    with file.open("wb") as opened:
        opened.truncate(8 << 30)
    return file


class Power(Moves):
    def power_cuts(self) -> None:
        """Of all servers, of some, and of one that is catching up on a tide."""
        disks = {server: FragileDisk(self.host, server) for server in self.host.urls}
        for server, disk in disks.items():
            with self.stopped_and_lost(server, "moved to a disk that can lose power"):
                disk.move_in()
            self.settler.barrier()
        for turn in range(CUTS):
            self.wait(1, 3)
            servers = self.some() if turn % 2 else list(disks)
            self._cut_power({server: disks[server] for server in servers})
            self.settler.barrier()
        if len(disks) > 2:
            server = self.pick()
            self.host.lab("kill", server)
            self.tide.rise(self.pick(server))
            told = len(self.host.log(server))
            self.host.lab("start", server)
            for _ in range(3):
                self.await_fetch(server, told)
                self.wait(0, 0.3)
                told = len(self.host.log(server))
                self._cut_power({server: disks[server]})
            self.settler.barrier()
            self.tide.sound(server)
        for server, disk in disks.items():
            with self.stopped_and_lost(server, "moved back"):
                disk.move_out()
            self.settler.barrier()

    def _cut_power(self, disks: dict[str, FragileDisk]) -> None:
        start = self.host.recorder.now()
        self.host.kill_at_once(*disks)
        for disk in disks.values():
            disk.cut()
        self.host.lab("kill", *disks)
        for server, disk in disks.items():
            disk.switch_on()
            self.host.note("power-cut", server, start)
        self.host.note("hit", "", start, "power")
        self.host.lab("start", *disks)
