"""Lets the machines that run one step wait for each other, and hand over files or a time."""

import io
import socket
import sys
import time
import zipfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from rig import files
from rig.host import say
from trial.machine import Machine
from trial.wire import SILENCE_SECONDS, Door, knock, receive, send

GUESTS_AT_ONCE = 32


class Meeting:
    """One step's meetings at one host. A guest that misses one is not awaited at the next."""

    def __init__(self, machine: Machine, host: int) -> None:
        self.machine, self.host = machine, host
        self.guests = machine.company - {host}

    def agree_on_time(self, lead: int, patience: float) -> int:
        """A second of the epoch, `lead` after the last machine has come."""
        return int(self.meet(b"", lambda: b"%d" % (time.time() + lead), patience)[0])

    def hand_out(self, folder: Path, patience: float) -> None:
        """A guest keeps the files that it has, since its servers may be reading them."""
        answer = self.meet(b"", lambda: pack(folder), patience)[0]
        archive = zipfile.ZipFile(io.BytesIO(answer))
        lacking = (name for name in archive.namelist() if not (folder / name).exists())
        archive.extractall(folder, lacking)

    def collect(self, folder: Path, patience: float) -> None:
        own = b"" if self.machine.number == self.host else pack(folder)
        for archive in self.meet(own, bytes, patience)[1]:
            zipfile.ZipFile(io.BytesIO(archive)).extractall(folder)

    def meet(
        self, message: bytes, answer: Callable[[], bytes], patience: float
    ) -> tuple[bytes, list[bytes]]:
        """Returns the host's answer, and at the host also the guests' messages."""
        deadline = time.time() + patience
        if self.machine.number == self.host:
            return self.receive_guests(answer, deadline)
        return self.visit(message, deadline), []

    def receive_guests(
        self, answer: Callable[[], bytes], deadline: float
    ) -> tuple[bytes, list[bytes]]:
        present: dict[int, socket.socket] = {}
        messages = []

        door = Door(self.machine)

        def admit(plain: socket.socket) -> None:
            with suppress(OSError):  # The guest tries again.
                guest = door.admit(plain)
                number = int(receive(guest))
                if number not in self.guests:  # It has come for a later step.
                    guest.close()
                    return
                messages.append(receive(guest))
                present[number] = guest

        with ThreadPoolExecutor(GUESTS_AT_ONCE) as pool, door.socket:
            door.socket.settimeout(0.1)
            while self.guests - set(present) and time.time() < deadline:
                with suppress(TimeoutError):
                    pool.submit(admit, door.socket.accept()[0])
        said = answer()
        for guest in present.values():
            with guest:
                send(guest, said)
        if absent := self.guests - present.keys():
            say(f"going on without the machines {sorted(absent)}")
        self.guests = set(present)
        return said, messages

    def visit(self, message: bytes, deadline: float) -> bytes:
        # The host may have begun to wait only as this machine was about to give up.
        longest = 2 * (deadline - time.time()) + SILENCE_SECONDS
        while True:
            try:
                with knock(self.machine, self.host, SILENCE_SECONDS) as host:
                    host.settimeout(longest)
                    send(host, b"%d" % self.machine.number)
                    send(host, message)
                    return receive(host)
            except OSError as failure:
                if time.time() > deadline:
                    name = self.machine.plan.host(self.host)
                    sys.exit(f"{name} does not run this step: {failure}")
                time.sleep(0.5)


def pack(folder: Path) -> bytes:
    packed = io.BytesIO()
    with zipfile.ZipFile(packed, "w", zipfile.ZIP_DEFLATED) as archive:
        for file in files.below(folder):
            archive.write(file, file.relative_to(folder))
    return packed.getvalue()
