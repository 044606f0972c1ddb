"""The host: a lab that records what is done to it, and takes and swaps disk images."""

import json
import os
import random
import shutil
import signal
import subprocess
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from harness.lab import PEER_PORT_OFFSET, Lab
from record import Event, Recorder


class Host(Lab):
    def __init__(
        self, releases: list[Path], directory: Path, recorder: Recorder
    ) -> None:
        """Operators run the first release. The last founds the cluster."""
        super().__init__(directory / "lab", releases[0])
        self.images = directory / "images"
        self.recorder, self.releases = recorder, releases
        self.mixed = len(releases) > 1
        self.old: set[str] = set()  # The sites that run the earlier release.
        self._sites: dict[str, str] = {}
        self._frozen_at: dict[str, float] = {}
        self._away_since: dict[str, float] = {}

    @contextmanager
    def event(self, kind: str, server: str = "", detail: str = "") -> Iterator[None]:
        start = self.recorder.now()
        yield
        self.note(kind, server, start, detail)

    def note(self, kind: str, server: str, start: float, detail: str = "") -> None:
        self.recorder.write(Event(kind, server, start, self.recorder.now(), detail))

    def told(self, server: str, what: str, said: bool) -> None:
        self.note("told" if said else "untold", server, self.recorder.now(), what)

    def must(self, *words: str, release: Path | None = None) -> str:
        line = " ".join(words).replace(str(self.root), "DIR")
        line += "" if release in (None, self.releases[0]) else " (old release)"
        with self.event("command", detail=line):
            return super().must(*words, release=release)

    def lab(self, verb: str, *words: str, release: Path | None = None) -> None:
        start = self.recorder.now()
        for server in self._frozen_at.keys() & words:
            since = self._frozen_at.pop(server)
            if verb == "resume":
                self.note("frozen", server, since)
        if verb in ("kill", "stop", "pause"):
            self._leave(*words)
        if verb == "start" and not release:
            for program in self.releases:
                if servers := [s for s in words if self._release(s) == program]:
                    super().lab(verb, *servers, release=program)
        else:
            if verb in ("up", "revert", "clone") and not release:
                release = self._release(words[0].partition("@")[0])
            super().lab(verb, *words, release=release)
        for server in sorted(self.urls.keys() - self._sites.keys()):
            self._sites[server] = self.setting(server, "site")
            self.note("site", server, 0.0, self._sites[server])
            self.note("away", server, 0.0)
        if verb in ("start", "resume", "revert"):
            self._return(*words)
        if verb == "pause":
            self._frozen_at |= dict.fromkeys(words, self.recorder.now())
        if verb in ("partition", "heal"):
            self.note_network(start, [side.split(",") for side in words])

    def note_network(self, start: float, sides: list[list[str]]) -> None:
        if len(sides) == 1:
            sides = [*sides, [s for s in self.urls if s not in sides[0]]]
        self.note("network", "", start, json.dumps(sides))

    def _leave(self, *servers: str) -> None:
        for server in servers:
            self._away_since.setdefault(server, self.recorder.now())

    def _return(self, *servers: str) -> None:
        for server in self._away_since.keys() & servers:
            self.note("away", server, self._away_since.pop(server))

    def note_absent(self) -> None:
        """Ends the absence of the servers that never came back."""
        self._return(*self._away_since)

    def kill_at_once(self, *servers: str) -> None:
        """Only sends the signal. `lab kill` then waits for the deaths."""
        self._leave(*servers)
        for pid in [self.pid(server) for server in servers]:
            os.kill(pid, signal.SIGKILL)

    def crash(self, server: str) -> None:
        self._leave(server)
        super().crash(server)

    def restart_under(self, wrapper: list[str], *servers: str) -> None:
        """They keep the wrapper's environment and group until they next stop."""
        self.lab("stop", *servers)
        for server in servers:
            words = [str(self._release(server)), "lab", "start", str(self.root), server]
            subprocess.run([*wrapper, *words], check=True, capture_output=True)
        self._return(*servers)

    def _release(self, server: str) -> Path:
        new = self.urls and self.site(server) not in self.old
        return self.releases[0 if new else -1]

    def mates(self, server: str) -> list[str]:
        """The servers of its site, itself included."""
        return [s for s in sorted(self.urls) if self.site(s) == self.site(server)]

    def site(self, server: str) -> str:
        return self._sites[server]

    def restore(self, server: str, backup: Path, *options: str) -> None:
        config = str(self.config(server))
        release = self._release(server)
        self.must("restore", str(backup), "--config", config, *options, release=release)

    def with_peer_port(self, port: int) -> str | None:
        ending = f":{port - PEER_PORT_OFFSET}"
        return next((s for s, url in self.urls.items() if url.endswith(ending)), None)

    def status(self) -> dict[str, dict[str, Any]]:
        """Each server's state, witnesses and voters, with names for addresses."""
        done = self.operate("status", "--json")
        rows = json.loads(done.stdout)["servers"]
        names = {row["server"]["address"]: row["server"]["name"] for row in rows}
        return {
            row["server"]["name"]: {
                role: sorted(names.get(a, a) for a in row.get(role) or [])
                for role in ("witnesses", "voters")
            }
            | {"state": row["state"]}
            for row in rows
        }

    def files(self, server: str, pattern: str) -> list[Path]:
        """Of a running server, which may remove a directory while it is listed."""
        while True:
            with suppress(FileNotFoundError):
                return list(self.data(server).glob(pattern))

    @contextmanager
    def paused(self, server: str) -> Iterator[None]:
        with self.event("away", server), super().paused(server):
            with self.event("frozen", server):
                yield

    def image(self, server: str) -> Path:
        """A copy of a running server's disk as of one instant."""
        target = self.new_image()
        with self.event("image", server), self.paused(server):
            shutil.copytree(self.data(server), target)
        return target

    def torn_image(self, server: str, chance: random.Random) -> Path:
        """A copy made file by file, over two seconds, while the server runs."""
        source, target = self.data(server), self.new_image()
        files = sorted(Path(at, f) for at, _, fs in os.walk(source) for f in fs)
        chance.shuffle(files)
        for file in files:
            copy = target / file.relative_to(source)
            copy.parent.mkdir(parents=True, exist_ok=True)
            try:
                shutil.copy(file, copy)
            except FileNotFoundError:
                pass  # The server has just deleted it, which is part of the tear.
            time.sleep(2 / len(files))
        return target

    def swap(self, server: str, image: Path | None) -> None:
        """Replaces the data directory with an image, or with an empty one."""
        old = self.new_image()
        self.data(server).rename(old)
        if image:
            image.rename(self.data(server))
        else:
            self.data(server).mkdir()
        shutil.rmtree(old)

    def swap_blocks(self, server: str, image: Path) -> None:
        """As a block-level revert does, leaves the marker file's inode and ctime."""
        data = self.data(server)
        for file in [f for f in data.rglob("*") if f.is_file()]:
            kept = (image / file.relative_to(data)).exists()
            if not (kept and file.name.startswith("marker-")):
                file.unlink()
        for file in [f for f in image.rglob("*") if f.is_file()]:
            copy = data / file.relative_to(image)
            if not copy.exists():
                copy.parent.mkdir(parents=True, exist_ok=True)
                file.rename(copy)
        for folder in sorted((f for f in data.rglob("*") if f.is_dir()), reverse=True):
            if not (image / folder.relative_to(data)).exists():
                folder.rmdir()
        shutil.rmtree(image)

    def new_image(self) -> Path:
        self.images.mkdir(exist_ok=True)
        return self.images / uuid.uuid4().hex
