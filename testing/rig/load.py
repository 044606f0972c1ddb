"""The clients: a shift change, and the checks of what they and the backlog leave."""

import json
import math
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from rig.founding import hospital, keys
from rig.host import Words, must, say
from rig.servers import Server, Servers

SECONDS_TO_CONNECT = 10
# With more entries than the victim caches, listing every group's members takes too long.
MOST_IN_ONE_SEARCH = 2_000_000


class Load:
    """A wrong answer or a broken promise ends the rig with an error."""

    def __init__(self, servers: Servers, shard: int = 0, shards: int = 1) -> None:
        self.servers, self.options = servers, servers.options
        self.name, self.shard = f"load-{shard}", f"{shard}/{shards}"
        self.recordings = self.options.work / "recordings"
        self.recordings.mkdir(exist_ok=True)
        self.recording = Path()
        self.environment = servers.environment("-Xmx4g")
        named = ["--backlog", self.options.work / "backlog.json"]
        self.backlog: Words = named if self.options.backlog else []

    def bench(self, verb: str, targets: list[Server]) -> Words:
        """It runs beside the first target, so that only replication crosses the link."""
        servers = self.servers
        apart = len({server.host for server in targets}) > 1
        urls = ",".join(
            f"ldap://{server.host if apart else '127.0.0.1'}:{server.port}"
            for server in targets
        )
        return [
            *servers.beside(targets[0]),
            *servers.tool("bench", verb, "--json", cpus=self.options.cpus[3]),
            *hospital(self.options),
            *["--url", urls, "--password-file", servers.password_file],
            *["--starttls", "--ca", servers.certificate] * apart,
        ]

    def begin(self, targets: list[Server], writes: int, seconds: int) -> float:
        """Returns the time at which the clients start."""
        start = math.ceil(time.time()) + SECONDS_TO_CONNECT
        self.recording = self.recordings / f"{start}-{self.name}.rec"
        words = [*self.bench("shift", targets), *keys(self.options)]
        words += ["--reads", self.options.reads, "--writes", writes, "--sessions", 256]
        words += ["--start-at", start, "--warm-up", 0, "--seconds", seconds]
        words += ["--shard", self.shard, "--threads", 2, "--out", self.recording]
        output = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        self.servers.processes.start(self.name, words, env=self.environment, **output)
        return start

    def end(self) -> dict[str, Any]:
        """Waits for the clients. Writes that were saved alone are no fault in a cut."""
        out, error = self.servers.processes.running[self.name].communicate()
        if not out or json.loads(out)["wrong_answers"]:
            sys.exit(f"the load failed:\n{out.decode()}{error.decode()}")
        return json.loads(out)

    def close(self) -> None:
        """A recording that is cut short would fail every later check of these servers."""
        clients = self.servers.processes.running.get(self.name)
        if clients and clients.poll() is None:
            say("letting the clients finish their recording")
            clients.communicate()

    def latencies(self, began: float, ended: float) -> dict[str, Any]:
        """Of each second's p99 in the last load, before and during a catch-up."""
        report = self.servers.tool("bench", "report", "--timeline", "--json")
        words = [str(word) for word in [*report, self.recording]]
        done = subprocess.run(words, capture_output=True, env=self.environment)
        rows = json.loads(done.stdout)["timeline"]
        before = [row for row in rows if began - 6 < row["second"] <= began - 1]
        during = [row for row in rows if began - 1 < row["second"] <= ended]
        found: dict[str, Any] = {"load_lasted": rows[-1]["second"] + 1 >= ended}
        for kind in ("sign_ins", "writes"):
            old = [row[kind]["p99_ms"] for row in before] or [0]
            new = [row[kind]["p99_ms"] for row in during] or [0]
            found[f"{kind}_p99_ms"] = {
                "before": statistics.median_high(old),
                "during": statistics.median_high(new),
                "worst": max(new),
                "each_second": [round(p99) for p99 in new],
                "failed": sum(row[kind]["failed"] for row in during),
            }
        return found

    def check_first_answers(self, server: Server, since: float) -> None:
        if self.backlog:
            probe = [*self.bench("time-rejoin", [server]), *self.backlog]
            must(*probe, "--since", since, "--cause", "RESTART", env=self.environment)

    def check_every_entry(self, server: Server) -> None:
        if not self.options.no_scan:
            say(f"checking every entry of {server.name}")
            check = [*self.bench("check", [server]), *self.backlog]
            check += ["--by-unit"] * (self.options.entries > MOST_IN_ONE_SEARCH)
            words = [str(word) for word in [*check, *self.recordings.iterdir()]]
            done = subprocess.run(words, capture_output=True, env=self.environment)
            promises = json.loads(done.stdout)["promises"] if done.stdout else []
            if not promises or not all(promise["kept"] for promise in promises):
                sys.exit(f"the check failed:\n{promises}\n{done.stderr.decode()}")
            say("kept: " + ", ".join(promise["promise"] for promise in promises))

    def compare_servers(self) -> None:
        if not self.options.no_scan:
            say("comparing the servers")
            source = self.servers.sources[0]
            verify = self.servers.tool(
                "verify", "--config", source.home / "ratchet.conf"
            )
            say(must(*verify, env=self.environment).strip())


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))
