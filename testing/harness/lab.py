"""A lab as its host sees it: the `ratchet` command, and each server's files and process."""

import os
import re
import signal
import subprocess
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

LAUNCHER = Path(__file__).resolve().parents[2] / "ratchet"
PEER_PORT_OFFSET, ADMIN_PORT_OFFSET = 330, 660


class Lab:
    def __init__(self, root: Path, program: Path = LAUNCHER) -> None:
        self.root, self.program = root, program
        self.urls: dict[str, str] = {}

    def command(
        self, *words: str, release: Path | None = None
    ) -> subprocess.CompletedProcess[str]:
        line = [str(release or self.program), *words]
        return subprocess.run(line, capture_output=True, text=True, timeout=600)

    def operate(self, *words: str) -> subprocess.CompletedProcess[str]:
        """Runs an operator's command, such as `status`, against this lab."""
        return self.command(*words, "--lab", str(self.root))

    def must(self, *words: str, release: Path | None = None) -> str:
        done = self.command(*words, release=release)
        if done.returncode:
            raise RuntimeError(f"ratchet {' '.join(words)}: {done.stderr.strip()}")
        return done.stdout

    def lab(self, verb: str, *words: str, release: Path | None = None) -> None:
        """The lab starts a server with the program that runs the verb."""
        output = self.must("lab", verb, str(self.root), *words, release=release)
        if verb in ("up", "clone", "join"):
            rows = (row.split() for row in output.splitlines())
            self.urls = self.urls | {name: url for name, url in rows}

    def password(self) -> str:
        return (self.root / "admin-password").read_text()

    def config(self, server: str) -> Path:
        return self.root / server / "ratchet.conf"

    def setting(self, server: str, key: str) -> str:
        found = re.search(rf"(?m)^{key} = (.*)", self.config(server).read_text())
        return found[1] if found else ""

    def configure(self, server: str, key: str, value: object) -> None:
        rest = re.sub(rf"(?m)^{key} = .*\n", "", self.config(server).read_text())
        self.config(server).write_text(f"{rest}{key} = {value}\n")

    def port(self, server: str) -> int:
        return int(self.urls[server].rsplit(":", 1)[1])

    def page(self, server: str, path: str) -> str | None:
        """A page of the admin port, or None unless it comes with success."""
        url = f"http://127.0.0.1:{self.port(server) + ADMIN_PORT_OFFSET}/{path}"
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with direct.open(url, timeout=60) as answer:
                return answer.read().decode()
        except urllib.error.URLError:
            return None

    def is_ready(self, server: str) -> bool:
        return self.page(server, "ready") is not None

    def data(self, server: str) -> Path:
        return self.root / server / "data"

    def log(self, server: str) -> str:
        return (self.root / server / "log").read_text()

    def pid(self, server: str) -> int:
        return int((self.root / server / "pid").read_text())

    def crash(self, server: str) -> None:
        """Kills at once, where `lab kill` would come too late."""
        os.kill(self.pid(server), signal.SIGKILL)
        self.lab("kill", server)

    @contextmanager
    def paused(self, server: str) -> Iterator[None]:
        pid = self.pid(server)
        os.kill(pid, signal.SIGSTOP)
        try:
            while not all(map(_stopped, Path(f"/proc/{pid}/task").iterdir())):
                time.sleep(0.005)
            yield
        finally:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)

    def new_token(self, server: str) -> None:
        fresh = self.root / server / "generation.new"
        fresh.write_text(str(uuid.uuid4()))
        fresh.replace(self.root / server / "generation")


def _stopped(task: Path) -> bool:
    try:
        return (task / "stat").read_text().rsplit(")", 1)[1].split()[0] in "TtZX"
    except (FileNotFoundError, ProcessLookupError):
        return True
