"""A file system in memory under a server's data directory, which can be filled."""

import os
import shutil
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from host import Host

MIB = 1 << 20


def move_onto(mount: Path, data: Path) -> None:
    """Puts a data directory on another file system, under its old path."""
    shutil.move(data, mount / "data")
    data.mkdir()
    run("mount", "--bind", mount / "data", data)


def move_off(mount: Path, data: Path) -> None:
    run("umount", data)
    data.rmdir()
    shutil.move(mount / "data", data)
    run("umount", mount)


class SmallDisk:
    def __init__(self, host: Host, server: str) -> None:
        self._data, self._mount = host.data(server), host.new_image()
        self.most_free = 0

    def move_in(self) -> None:
        used = sum(file.stat().st_size for file in self._data.rglob("*"))
        size = f"size={2 * used + 400 * MIB}"
        self._mount.mkdir()
        run("mount", "-t", "tmpfs", "-o", size, "audit", self._mount)
        move_onto(self._mount, self._data)

    def move_out(self) -> None:
        move_off(self._mount, self._data)

    @contextmanager
    def filled(self, room: int) -> Iterator[None]:
        """Takes all but `room` bytes, and then whatever more the server frees."""
        over, filler = threading.Event(), self._mount / "filler"
        with filler.open("wb") as file:

            def take() -> int:
                free = shutil.disk_usage(self._mount).free
                if free > room:
                    with suppress(OSError):  # The server took some meanwhile.
                        end = filler.stat().st_size
                        os.posix_fallocate(file.fileno(), end, free - room)
                return free

            def keep_full() -> None:
                while not over.wait(0.005):
                    self.most_free = max(self.most_free, take())

            while take() > room:
                pass
            self.most_free = 0
            keeper = threading.Thread(target=keep_full, daemon=True)
            keeper.start()
            try:
                yield
            finally:
                over.set()
                keeper.join()
                filler.unlink()


def run(*words: object) -> None:
    subprocess.run(list(map(str, words)), check=True)
