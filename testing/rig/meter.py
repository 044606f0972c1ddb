"""Counts what one catch-up costs, and writes its result."""

import json
import os
import re
import sys
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

from rig.servers import Server, Servers


class Meter:
    def __init__(self, servers: Servers) -> None:
        self.servers = servers
        self.sent = servers.link.bytes_sent()
        self.cpu = {server: servers.cpu_seconds(server) for server in servers.all}
        self.threads_before = self.threads_seen = self.threads()
        self.timeline: list[tuple[float, float]] = []
        self.done = threading.Event()
        self.began = time.time()
        threading.Thread(target=self.sample, daemon=True).start()

    def link_mb(self) -> float:
        return round((self.servers.link.bytes_sent() - self.sent) / 1e6, 1)

    def sample(self) -> None:
        while not self.done.wait(0.1):
            self.timeline.append((round(time.time() - self.began, 2), self.link_mb()))
            if len(self.timeline) % 20 == 0:
                self.threads_seen = self.threads_seen | self.threads()

    def threads(self) -> dict[tuple[str, str, str], float]:
        """The CPU seconds of each, by its server, its ID and its kind."""
        found: dict[tuple[str, str, str], float] = {}
        for server in self.servers.all:
            if process := self.servers.processes.running.get(server.name):
                for task in Path(f"/proc/{process.pid}/task").iterdir():
                    with suppress(OSError):
                        name = (task / "comm").read_text().strip()
                        kind = re.sub(r"[-#: ]*\d+", "", name)
                        nanos = int((task / "schedstat").read_text().split()[0])
                        found[server.name, task.name, kind] = nanos / 1e9
        return found

    def busiest_threads(self, server: Server) -> dict[str, float]:
        seconds: dict[str, float] = defaultdict(float)
        for thread, used in (self.threads_seen | self.threads()).items():
            if thread[0] == server.name:
                seconds[thread[2]] += used - self.threads_before.get(thread, 0)
        busiest = sorted(seconds.items(), key=lambda each: -each[1])[:8]
        return {name: round(used, 2) for name, used in busiest}

    def stop(self, marks: dict[str, float]) -> dict[str, Any]:
        """The catch-up ended at the last of the marks."""
        self.done.set()
        after = {name: round(at - self.began, 2) for name, at in marks.items()}
        seconds, sent = max(after.values()), self.link_mb()
        for percent in (1, 97):
            reached = (at for at, mb in self.timeline if mb >= sent * percent / 100)
            after[f"link {percent}%"] = next(reached, seconds)
        return {
            "seconds": seconds,
            "link_mb": sent,
            "marks_s": dict(sorted(after.items(), key=lambda mark: mark[1])),
            "cpu_s": {
                server.name: round(self.servers.cpu_seconds(server) - before, 1)
                for server, before in self.cpu.items()
            },
            **self.servers.caps[self.servers.victim].used(),
            "threads_cpu_s": {
                server.name: self.busiest_threads(server) for server in self.servers.all
            },
            "host_load": round(os.getloadavg()[0], 1),
        }

    def write(self, result: dict[str, Any]) -> None:
        print(json.dumps(result), flush=True)
        log = (self.servers.victim.home / "log").read_text()
        whole = {
            "args": sys.argv[1:],
            "began": self.began,
            **result,
            "link": self.timeline,
            "log": log,
        }
        with (self.servers.options.work / "results.jsonl").open("a") as results:
            print(json.dumps(whole), file=results)
