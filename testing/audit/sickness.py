"""Servers that are half alive. The others must go on while the fault lasts."""

import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from clerk import increment
from client import Client
from oneway import GROUP, OneWay, nft

CAN_HANG = shutil.which("gcc") is not None
# A server is not found to lag while its code is being compiled.
WARM_UP = 15
# It is found within three seconds, and its roles then have to move.
GRACE = 10
QUICK = 2.0
QUICK_WRITES = 10
ALL_FILES, FETCHED_FILES = "/", "/fetched-"


class Sickness(OneWay):
    def starved_servers(self) -> None:
        self._strike_role_holders(self._starved)

    def lossy_servers(self) -> None:
        for server in sorted(self.host.urls):
            wrapper = ["setpriv", f"--regid={self._group(server)}", "--keep-groups"]
            self.host.restart_under(wrapper, server)
            self.settler.barrier()
        self._strike_role_holders(self._lossy)

    def hung_disks(self) -> None:
        for server in sorted(self.host.urls):
            self._let_hang(server)
            self.settler.barrier()
        self._strike_role_holders(lambda server: self._hung(ALL_FILES, server))

    def hung_fetches(self) -> None:
        """A reverted server, and then a member of a healing site, hangs in its fetch."""
        site, others = self.site_and_rest()
        if len(site) < 3 or len(others) < 2 or self.host.mixed:
            return self.hung_disks()
        sick, reverted = self.random.sample(site, 2)
        snapshot = self.snapshot(reverted)
        self.host.lab("kill", sick)
        self.tide.rise(reverted)
        with self._hung(FETCHED_FILES, sick):
            self._let_hang(sick)
            self.wait(2, 3)
            self.settler.barrier(sick)
            self.revert(reverted, snapshot)
            self.settler.barrier(sick)
        self.settler.barrier()
        with self._hung(FETCHED_FILES, sick):
            with self.cut(*site):
                self.tide.rise(others[0])
                self.tide.rise(others[0])
            self.settler.barrier(sick)

    def _strike_role_holders(
        self, fault: Callable[[str], AbstractContextManager[None]]
    ) -> None:
        """The owner, an end of the WAN link, and one more. Each is a witness too."""
        if self.host.mixed:
            return
        for holder in (None, self.founders[0], self.pick()):
            self.settler.barrier()
            time.sleep(WARM_UP)
            server = holder or self._owner()
            # In a site of two, every write needs both.
            if len(self.host.mates(server)) > 2:
                with fault(server):
                    time.sleep(GRACE)
                    self.settler.barrier(server)
                    self._await_quick_increments(self.pick(server))

    def _owner(self) -> str:
        claims = [
            (line, server)
            for server in self.host.urls
            for line in self.host.log(server).splitlines()
            if "now makes the cluster's conditional writes" in line
        ]
        return max(claims)[1] if claims else self.pick()

    def _await_quick_increments(self, server: str) -> None:
        def quick(client: Client) -> bool:
            writes = (increment(client) for _ in range(QUICK_WRITES))
            return all(op.ok and op.end - op.start < QUICK for op in writes)

        self.settler.until(server, "make conditional writes quickly", quick)

    @contextmanager
    def _starved(self, server: str) -> Iterator[None]:
        """It runs for a tenth of the time, as under a host's quota."""
        pid, over = self.host.pid(server), threading.Event()

        def throttle() -> None:
            while not over.wait(0.01):
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.09)
                os.kill(pid, signal.SIGCONT)

        thread = threading.Thread(target=throttle)
        with self.host.event("away", server, "starved"):
            thread.start()
            try:
                yield
            finally:
                over.set()
                thread.join()

    def _group(self, server: str) -> int:
        """All servers share an address, so their packets are told apart by this."""
        return GROUP + 1 + sorted(self.host.urls).index(server)

    @contextmanager
    def _lossy(self, server: str) -> Iterator[None]:
        """A fifth of the packets between it and its peers is lost, either way."""
        ports = self._peer_ports(sorted(self.host.urls))
        mark = self._group(server)
        lose = f"ct mark {mark} numgen random mod 5 0 drop"
        with self.host.event("away", server, "loses packets"):
            nft(
                f"""table ip loss {{
                  chain out {{
                    type filter hook output priority 0
                    meta skgid {mark} ct mark set {mark}
                  }}
                  chain in {{
                    type filter hook input priority 0
                    tcp dport {ports} {lose}
                    tcp sport {ports} {lose}
                  }}
                }}"""
            )
            try:
                yield
            finally:
                nft("delete table ip loss")

    def _switch(self, server: str) -> Path:
        return self.host.root / server / "hang"

    def _let_hang(self, server: str) -> None:
        library = self.host.root / "hang.so"
        if not library.exists():
            source = Path(__file__).with_name("hang.c")
            subprocess.run(
                ["gcc", "-shared", "-fPIC", "-o", library, source], check=True
            )
        settings = [f"LD_PRELOAD={library}", f"HANG_SWITCH={self._switch(server)}"]
        self.host.restart_under(["env", *settings], server)

    @contextmanager
    def _hung(self, files: str, server: str) -> Iterator[None]:
        with self.host.event("away", server, f"syncs of {files} hang"):
            self._switch(server).write_text(files)
            try:
                yield
            finally:
                self._switch(server).unlink()
