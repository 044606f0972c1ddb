"""The links between the servers of a lab of two sites, which a script can slow, hold and count."""

import os
import re
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import product
from pathlib import Path
from queue import SimpleQueue
from threading import Condition, Lock, Thread

from case import require
from harness.lab import PEER_PORT_OFFSET
from small_lab import SmallLab

# Each server listens here, and its relay has the address that the others know.
BEHIND = "127.0.0.2"

Link = tuple[str, str]  # (sender, receiver)


def between(senders: Iterable[str], receivers: Iterable[str]) -> set[Link]:
    return {(a, b) for a, b in product(senders, receivers) if a != b}


def gauge(lab: SmallLab, server: str, name: str) -> float:
    page = lab.page(server, "metrics") or ""
    return float(re.findall(rf"(?m)^ratchet_{name}(?:\{{.*\}})? (\S+)$", page)[0])


class Links:
    """It runs the servers itself, since `lab start` takes a relay for a clash of ports."""

    def __init__(self, lab: SmallLab) -> None:
        self.lab = lab
        self.sites = list(lab.urls)[0::2], list(lab.urls)[1::2]
        self.wan = between(*self.sites) | between(*reversed(self.sites))
        self.wan_bytes_a_second = float("inf")
        self.delays: dict[Link, float] = {}
        self._held: set[Link] = set()
        self._change = Condition()
        self.carried: Counter[Link] = Counter()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._free_at, self._line = [0.0, 0.0], Lock()

    def start(self, server: str) -> None:
        line = [str(self.lab.program), "serve", f"--config={self.lab.config(server)}"]
        with open(self.lab.root / server / "log", "a") as log:
            self.processes[server] = subprocess.Popen(line, stdout=log, stderr=log)
        # The lab knows a server by its process ID and the tick at which that began.
        pid = self.processes[server].pid
        began = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[19]
        (self.lab.root / server / "pid").write_text(str(pid))
        (self.lab.root / server / "started").write_text(f"{pid} {began}")

    def hold(self, links: set[Link]) -> None:
        """Holds what these links carry, and lets all others go on."""
        with self._change:
            self._held = links
            self._change.notify_all()

    def crash(self, server: str) -> None:
        self.processes[server].kill()
        self.processes[server].wait()

    def relay(self, server: str) -> None:
        port = self.lab.port(server) + PEER_PORT_OFFSET
        self.lab.configure(server, "peer-listen", f"{BEHIND}:{port}")
        listener = socket.create_server(("127.0.0.1", port))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)

        def accept() -> None:
            while True:
                near, (_, source) = listener.accept()
                ends = near, source, server, port
                Thread(target=self._join, args=ends, daemon=True).start()

        Thread(target=accept, daemon=True).start()

    def _caller(self, source: int, port: int) -> str | None:
        """The server that has dialled from this port."""
        query = ["ss", "-tneH", f"sport = :{source} and dport = :{port}"]
        inodes = re.findall(r"ino:(\d+)", subprocess.check_output(query, text=True))
        wanted = [f"socket:[{inode}]" for inode in inodes]
        for server, process in list(self.processes.items()):
            with suppress(OSError):
                for file in Path(f"/proc/{process.pid}/fd").iterdir():
                    with suppress(OSError):
                        if os.readlink(file) in wanted:
                            return server
        return None

    def _join(self, near: socket.socket, source: int, server: str, port: int) -> None:
        with suppress(OSError), near, socket.create_connection((BEHIND, port)) as far:
            caller = self._caller(source, port) or server
            back = Thread(target=self._carry, args=(far, near, (server, caller)))
            back.start()
            self._carry(near, far, (caller, server))
            back.join()

    def _carry(self, source: socket.socket, sink: socket.socket, link: Link) -> None:
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        pieces: SimpleQueue[tuple[float, bytes]] = SimpleQueue()
        delivery = Thread(target=self._deliver, args=(pieces, sink, link))
        delivery.start()
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if link in self.wan:
                    self._take_turn(link[0] in self.sites[1], len(data))
                self.carried[link] += len(data)
                pieces.put((time.monotonic() + self.delays.get(link, 0), data))
        pieces.put((0, b""))
        delivery.join()

    def _take_turn(self, site: int, size: int) -> None:
        """All that a site sends to the other shares one line."""
        with self._line:
            begins = max(time.monotonic(), self._free_at[site])
            ends = self._free_at[site] = begins + size / self.wan_bytes_a_second
        time.sleep(max(0, ends - time.monotonic()))

    def _deliver(
        self, pieces: SimpleQueue[tuple[float, bytes]], sink: socket.socket, link: Link
    ) -> None:
        with suppress(OSError):
            for due, data in iter(pieces.get, (0, b"")):
                if (early := due - time.monotonic()) > 0:
                    time.sleep(early)
                with self._change:
                    self._change.wait_for(lambda: link not in self._held)
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


@contextmanager
def relayed(lab: SmallLab) -> Iterator[Links]:
    """Starts the lab's servers again, each behind a relay."""
    links = Links(lab)
    lab.lab("kill", *lab.urls)
    try:
        for server in lab.urls:
            links.relay(server)
        for server in lab.urls:
            links.start(server)
        for server in lab.urls:
            lab.admin(server).close()
        require(
            lambda: not any(gauge(lab, name, "site_cut_off") for name in lab.urls),
            "the sites to reach each other",
        )
        yield links
    finally:
        for server in links.processes:
            links.crash(server)
        links.hold(set())
