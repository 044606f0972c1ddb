"""What a host can do to its servers, each at a time that all machines know."""

import json
import re
import signal
import subprocess
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from trial.machine import Machine
from trial.plan import Plan, Server
from trial.process import ServerProcess, blocked_addresses, blocked_peers, processes

VERBS = {
    "snapshot": "Pause servers, and copy their disks.",
    "revert": "Kill running servers, and start their snapshots with new tokens.",
    "clone": "Start the planned clones of these servers, from their snapshots.",
    "discard": "Kill these servers' clones, and delete them and the snapshots.",
    "kill": "Crash servers.",
    "stop": "Stop servers cleanly.",
    "start": "Start servers again.",
    "pause": "Freeze servers.",
    "resume": "Let frozen servers go on.",
    "starve": "Run busy loops on servers' cores for 10 s.",
    "cut": "Cut these sites off from the others. Clients still reach all.",
    "heal": "End the cut, and time how long these sites take to catch up.",
}
SIGNALS = {
    "kill": signal.SIGKILL,
    "stop": signal.SIGTERM,
    "pause": signal.SIGSTOP,
    "resume": signal.SIGCONT,
}

# A probe starts this many seconds before its fault, so that its own start is not timed.
PROBE_LEAD = 5
PROBE_JAVA_OPTIONS = "-Xmx256m -XX:-UseZGC -XX:+UseSerialGC -XX:TieredStopAtLevel=1"
LONGEST_RECOVERY = 300
NO_RECOVERY = f"no recovery within {LONGEST_RECOVERY} s"
STARVED_SECONDS, LOOPS_A_CORE = 10, 4


@dataclass(frozen=True)
class Fault:
    second: int
    verb: str
    targets: str

    def servers(self, plan: Plan) -> list[Server]:
        chosen = plan.select(self.targets)
        if self.verb not in ("clone", "discard"):
            return chosen
        if any(server.source for server in chosen):
            sys.exit(f"`{self.verb}` takes servers, and not their clones")
        clones = plan.clones_of(chosen)
        if self.verb == "discard":
            return chosen + clones
        return clones or sys.exit(f"the plan has no clones of {self.targets}")


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


class Strike:
    """This machine's share of one fault."""

    def __init__(self, machine: Machine, fault: Fault, at: float, record: Path) -> None:
        self.machine, self.fault, self.at, self.record = machine, fault, at, record
        self.targets = fault.servers(machine.plan)
        self.own = processes(machine, self.targets)
        self.probes: list[subprocess.Popen[str]] = []
        # The probes that have told their time, and go on to check the server's answers.
        self.checking: list[subprocess.Popen[str]] = []
        # `began` has the servers whose recovery is timed from after the fault's second.
        self.details: dict[str, Any] = {"began": {}}

    def run(self) -> dict[str, float]:
        """Returns the seconds that each recovery took."""
        try:
            seconds = self.strike()
            for probe in self.checking:
                results, errors = probe.communicate()
                if probe.returncode:
                    self.details["error"] = one_line(errors, results)
            return seconds
        finally:
            for probe in self.probes:
                probe.kill()

    def strike(self) -> dict[str, float]:
        sleep_until(self.at - PROBE_LEAD)
        verb = self.fault.verb
        if verb == "heal":
            return self.heal()
        if verb == "revert":
            return self.revert()
        if verb == "clone":
            return self.clone()
        if verb == "start":
            down = [process for process in self.own if not process.pid]
            return self.start("RESTART", dict.fromkeys(down, ""))
        sleep_until(self.at)
        if verb == "cut":
            self.cut({server.site for server in self.targets})
        if verb == "starve":
            self.starve()
        for process in self.own:
            if verb == "snapshot":
                process.take_snapshot()
            elif verb == "discard":
                process.discard_copies()
            elif verb in SIGNALS:
                process.signal(SIGNALS[verb])
        return {}

    def starve(self) -> None:
        """Each loop has a session of its own, since Linux may share the cores out by session."""
        loop = ["timeout", str(STARVED_SECONDS), "sh", "-c", "while :; do :; done"]
        loops = [
            subprocess.Popen(
                ["taskset", "-c", str(core), *loop], start_new_session=True
            )
            for process in self.own
            for core in process.cores() * LOOPS_A_CORE
        ]
        for each in loops:
            each.wait()

    def cut(self, side: set[str]) -> None:
        plan = self.machine.plan
        for site in {server.site for server in self.machine.own(plan.with_clones)}:
            beyond = (s for s in plan.with_clones if (s.site in side) != (site in side))
            file = blocked_peers(self.machine, site)
            staged = file.with_suffix(".next")
            staged.write_text("".join(f"{server.address}\n" for server in beyond))
            staged.rename(file)

    def heal(self) -> dict[str, float]:
        probe = None
        # One server speaks for each other site, since a site shows its changes together.
        others = {s.site: s for s in self.machine.plan.servers[::-1]}.values()
        watched = list(dict.fromkeys([*self.targets, *others]))
        if self.machine.reports:
            words = self.machine.bench("time-settle", watched)
            probe = self.probe([*words, "--start-at", self.at, "--detail"])
        sleep_until(self.at)
        self.cut(set())
        if not probe:
            return {}
        settled = outcome(probe)
        self.details["current"] = settled["current_s"]
        return {server.name: settled[server.url] for server in watched}

    def revert(self) -> dict[str, float]:
        for process in self.own:
            if not process.pid or not process.snapshot.exists():
                raise RuntimeError(f"{process.server.name} is down or has no snapshot")
        probes = {process: self.rejoin_probe(process, "REVERT") for process in self.own}
        for probe in probes.values():
            await_line(probe, "to go down")  # It has saved a write.
        sleep_until(self.at)
        killed, outage = {}, {}
        for process in self.own:
            killed[process] = time.time()
            process.signal(signal.SIGKILL)
        for process in self.own:
            process.restore()
            outage[process] = time.time() - killed[process]
            self.details["began"][process.server.name] = time.time()
            process.start()
        return {
            process.server.name: self.seconds_to_save(probe) - outage[process]
            for process, probe in probes.items()
        }

    def clone(self) -> dict[str, float]:
        runs = {}
        for clone in self.own:
            if not clone.snapshot_run.exists():
                raise RuntimeError(f"{clone.server.name} needs `snapshot` and `copy`")
            clone.signal(signal.SIGKILL)
            clone.restore()
            runs[clone] = clone.snapshot_run.read_text()
        return self.start("CLONE", runs)

    def start(self, cause: str, runs: dict[ServerProcess, str]) -> dict[str, float]:
        probes = {
            process: self.rejoin_probe(process, cause, "--since", self.at, "--was", run)
            for process, run in runs.items()
        }
        sleep_until(self.at)
        for process in runs:
            process.start()
        return {p.server.name: self.seconds_to_save(probes[p]) for p in probes}

    def seconds_to_save(self, probe: subprocess.Popen[str]) -> float:
        seconds = float(await_line(probe, r"saved a write after (\S+) s")[1])
        self.checking.append(probe)
        return seconds

    def rejoin_probe(
        self, process: ServerProcess, cause: str, *more: object
    ) -> subprocess.Popen[str]:
        words = self.machine.bench("time-rejoin", [process.server])
        words += ["--cause", cause, "--out", f"{self.record}-{process.server.name}.rec"]
        if not blocked_addresses(self.machine, process.server.site):
            words += self.machine.backlog()
        return self.probe([*words, "--timeout", 60, *more])

    def probe(self, words: list[object]) -> subprocess.Popen[str]:
        output: dict[str, Any] = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        probe = self.machine.ratchet([*words, "--json"], PROBE_JAVA_OPTIONS, **output)
        self.probes.append(probe)
        return probe


def outcome(probe: subprocess.Popen[str]) -> dict[str, Any]:
    try:
        results, errors = probe.communicate(timeout=LONGEST_RECOVERY)
    except subprocess.TimeoutExpired:
        raise RuntimeError(NO_RECOVERY) from None
    if probe.returncode:
        raise RuntimeError(one_line(errors, results))
    return json.loads(results)


def await_line(probe: subprocess.Popen[str], pattern: str) -> re.Match[str]:
    """A probe that ends first has said why."""
    assert probe.stderr
    limit = threading.Timer(LONGEST_RECOVERY, probe.kill)
    limit.start()
    said = []
    try:
        for line in probe.stderr:
            if found := re.search(pattern, line):
                return found
            said.append(line)
    finally:
        limit.cancel()
    raise RuntimeError(one_line(*said) or NO_RECOVERY)


def one_line(*texts: str) -> str:
    return " ".join(" ".join(texts).split())
