"""One server as its host sees it: a process, a disk, a token and a snapshot."""

import os
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
import uuid
from contextlib import suppress
from pathlib import Path

from rig import files
from trial.machine import Machine
from trial.plan import ADMIN_PORTS, LDAP_PORTS, PEER_PORTS, Server

LOG_PAUSES = "-Xlog:async -Xlog:gc:file=gc.log:timemillis:filecount=0"


class ServerProcess:
    def __init__(self, machine: Machine, server: Server) -> None:
        self.machine, self.server = machine, server
        self.home = machine.work / server.name
        self.data = (
            (machine.spare if server.source else machine.work) / server.name / "data"
        )
        # A snapshot's folder has the disk, and the run that the server then had.
        self.image = machine.spare / (server.source or server).name / "snapshot"
        self.snapshot, self.snapshot_run = self.image / "data", self.image / "run"
        self.log, self.gc_log = self.home / "log", self.home / "gc.log"

    @property
    def pid(self) -> int | None:
        """None unless it runs. Another process may have got its number since."""
        with suppress(OSError, ValueError):
            pid = int((self.home / "pid").read_text())
            if Path(f"/proc/{pid}/cwd").readlink() == self.home:
                return pid
        return None

    def configure(self) -> None:
        server, machine = self.server, self.machine
        settings = {
            "name": server.name,
            "site": server.site,
            "data": self.data,
            "token": "file:generation",
            "credentials": machine.credentials,
            "address": server.address,
            "peers": ",".join({peer.address for peer in machine.plan.peers(server)}),
            "blocked-peers": blocked_peers(machine, server.site),
            "peer-listen": f"0.0.0.0:{PEER_PORTS + server.number}",
            "ldap-listen": f"0.0.0.0:{LDAP_PORTS + server.number}",
            "admin-listen": f"0.0.0.0:{ADMIN_PORTS + server.number}",
            "tls-certificate": machine.kit.certificate,
            "tls-key": machine.kit.key,
            "audit-log": "none",
            "fast-hashes": "keep",
            **dict(setting.split("=", 1) for setting in machine.plan.settings),
        }
        lines = (f"{key} = {value}\n" for key, value in settings.items())
        self.home.mkdir(exist_ok=True)
        (self.home / "ratchet.conf").write_text("".join(lines))
        if not (self.home / "generation").exists():
            self.new_token()

    def new_token(self) -> None:
        (self.home / "generation").write_text(str(uuid.uuid4()))

    def cores(self) -> list[int]:
        """The machine's servers take its cores in turn, and then its clones do."""
        plan, cores = self.machine.plan, sorted(os.sched_getaffinity(0))
        count = plan.server_cores or len(cores)
        first = count * self.machine.own(plan.with_clones).index(self.server)
        return [cores[(first + i) % len(cores)] for i in range(count)]

    def start(self) -> None:
        if self.pid:
            return
        self.configure()
        with self.log.open("a") as log:
            process = self.machine.ratchet(
                ["serve", "--config", "ratchet.conf"],
                f"{LOG_PAUSES} {self.machine.plan.java_options}",
                ["taskset", "-c", ",".join(map(str, self.cores()))],
                cwd=self.home,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        (self.home / "pid").write_text(str(process.pid))

    def signal(self, how: signal.Signals) -> None:
        """Returns once the signal has had its effect on every thread."""
        awaited = {signal.SIGSTOP: "TZ", signal.SIGCONT: "RSDZ"}.get(how, "Z")
        if pid := self.pid:
            os.kill(pid, how)
            while not thread_states(pid) <= set(awaited):
                time.sleep(0.002)

    def take_snapshot(self) -> None:
        runs = [key for key in self.metrics() if key.startswith("ratchet_run_info{")]
        if not runs:
            raise RuntimeError(f"{self.server.name} does not say which run it has")
        self.image.mkdir(parents=True, exist_ok=True)
        self.snapshot_run.write_text(runs[0].split('"')[1])
        self.signal(signal.SIGSTOP)
        try:
            copy_disk(self.data, self.snapshot)
        finally:
            self.signal(signal.SIGCONT)

    def restore(self) -> None:
        """Gives it the snapshot, out of the page cache, and a new token."""
        copy_disk(self.snapshot, self.data)
        self.home.mkdir(exist_ok=True)
        self.new_token()
        source = self.server.source
        # Beside its source, a clone shares files with a running server.
        if not source or source.machine != self.server.machine:
            files.evict(self.data)

    def discard_copies(self) -> None:
        if self.server.source:
            self.signal(signal.SIGKILL)
            shutil.rmtree(self.data, ignore_errors=True)
        shutil.rmtree(self.image, ignore_errors=True)

    def news_in_log(self) -> bytes:
        """What it has logged since the last call."""
        mark = self.home / "log-read"
        with self.log.open("rb") as log:
            log.seek(int(mark.read_text()) if mark.exists() else 0)
            news = log.read()
            mark.write_text(str(log.tell()))
        return news

    def metrics(self) -> dict[str, float]:
        """Empty if the server does not answer."""
        tls = ssl.create_default_context(cafile=self.machine.kit.authority)
        client = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
        )
        try:
            with client.open(f"{self.server.console}/metrics", timeout=10) as page:
                lines = page.read().decode().splitlines()
        except OSError:
            return {}
        samples = (line.rpartition(" ") for line in lines if not line.startswith("#"))
        return {name: float(value) for name, _, value in samples}


def copy_disk(source: Path, target: Path) -> None:
    """Within one file system, the two share the files that never change."""
    target.parent.mkdir(parents=True, exist_ok=True)
    shared = source.stat().st_dev == target.parent.stat().st_dev
    files.copy(source, target, source if shared else None)


def processes(machine: Machine, servers: list[Server]) -> list[ServerProcess]:
    """Those of the servers that are on this machine."""
    return [ServerProcess(machine, server) for server in machine.own(servers)]


def ever_started(machine: Machine) -> list[ServerProcess]:
    everyone = processes(machine, machine.plan.with_clones)
    return [process for process in everyone if process.log.exists()]


def blocked_peers(machine: Machine, site: str) -> Path:
    return machine.work / f"blocked-by-{site}"


def blocked_addresses(machine: Machine, site: str) -> list[str]:
    file = blocked_peers(machine, site)
    return file.read_text().split() if file.exists() else []


def thread_states(pid: int) -> set[str]:
    states = set()
    with suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                states.add((task / "stat").read_text().rpartition(") ")[2][0])
    return states
