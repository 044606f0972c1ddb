"""An act: a timed list of faults, with or without clients, that all machines play together."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from trial.faults import LONGEST_RECOVERY, PROBE_LEAD, Fault, Strike, sleep_until
from trial.machine import Machine, urls
from trial.meeting import Meeting
from trial.plan import Site
from trial.records import collect_records, pack_away, running_servers
from trial.report import Report
from trial.usage import Usage


@dataclass(frozen=True)
class Load:
    seconds: int
    warm_up: int
    writes: float
    # The sites whose part of the writes is not an even share.
    writes_at: dict[str, float]
    reads: float
    sessions: int
    heap: str
    uniform: bool

    def writes_of(self, site: Site, loaded: list[Site]) -> float:
        if site.name in self.writes_at:
            return self.writes_at[site.name]
        others = [each for each in loaded if each.name not in self.writes_at]
        return max(0, self.writes - sum(self.writes_at.values())) / len(others)


class Act:
    def __init__(
        self, machine: Machine, faults: list[Fault], load: Load | None, patience: int
    ) -> None:
        self.machine, self.faults, self.load = machine, faults, load
        for fault in faults:
            fault.servers(machine.plan)  # A wrong name ends the step before it begins.
        self.patience = patience
        self.meeting = Meeting(machine, machine.plan.reporter)
        self.start = self.meeting.agree_on_time(PROBE_LEAD + 2, patience)
        self.measured_from = self.start + (load.warm_up if load else 0)
        self.folder = machine.new_record(self.start, "load" if load else faults[0].verb)
        self.programs: list[subprocess.Popen[str]] = []

    def play(self) -> bool:
        """False if the reporter found something wrong."""
        if self.load:
            self.start_clients(self.load)
        with ThreadPoolExecutor(len(self.faults) + 1) as pool:
            outcomes = pool.map(self.strike, range(len(self.faults)))
            sleep_until(self.measured_from)
            usage = Usage(self.machine, self.folder)
            usage.start()
            if self.load:
                self.count_traffic(self.load)
                sleep_until(self.measured_from + self.load.seconds)
        found: dict[str, Any] = {"faults": list(outcomes), "usage": usage.finish()}
        found["requests"] = usage.requests
        for program in self.programs:
            program.wait()
        own_file = self.folder / f"machine-{self.machine.number}.json"
        own_file.write_text(json.dumps(found))
        collect_records(self.meeting, self.folder, LONGEST_RECOVERY + self.patience)
        if not self.machine.reports:
            return True
        passed = Report(self.machine, self.folder, self.measured_from).write(
            self.faults
        )
        pack_away(self.folder)
        return passed

    def strike(self, index: int) -> dict[str, Any]:
        fault = self.faults[index]
        at, record = self.measured_from + fault.second, self.folder / f"fault-{index}"
        try:
            strike = Strike(self.machine, fault, at, record)
            return {"seconds": strike.run(), **strike.details}
        except (OSError, RuntimeError) as failure:
            return {"seconds": {}, "error": f"machine {self.machine.number}: {failure}"}

    def start_clients(self, load: Load) -> None:
        """A site's clients use the next site only when none of its own servers answers."""
        plan = self.machine.plan
        loaded = [site for site in plan.sites if site.client_machines]
        shards = [(site, n) for site in loaded for n in site.client_machines]
        for shard, (site, number) in enumerate(shards):
            if number != self.machine.number:
                continue
            share = 1 / len(site.client_machines)
            writes = load.writes_of(site, loaded) * share
            # Enough that writes of half a second each find a free session.
            sessions = round(max(load.sessions * site.servers * share, writes / 2))
            following = plan.sites[(plan.sites.index(site) + 1) % len(plan.sites)]
            words = self.machine.bench("shift", plan.of_site(site.name))
            words += ["--fallback", urls(plan.of_site(following.name))]
            words += ["--shard", f"{shard}/{len(shards)}", "--start-at", self.start]
            words += ["--warm-up", load.warm_up, "--seconds", load.seconds]
            words += ["--writes", writes, "--reads", load.reads * site.servers * share]
            words += ["--sessions", sessions, "--timeout", 2]
            words += ["--threads", max(2, len(os.sched_getaffinity(0)) // 2)]
            words += ["--uniform"] * load.uniform
            name = f"clients-{site.name}-{number}"
            words += ["--out", self.folder / f"{name}.rec"]
            # A virtual machine stalls a process whose heap grows.
            heap = f"-Xms{load.heap} -Xmx{load.heap} -XX:+AlwaysPreTouch"
            self.run(name, words, heap)

    def count_traffic(self, load: Load) -> None:
        if self.machine.reports:
            plan = self.machine.plan
            cloned = (f.servers(plan) for f in self.faults if f.verb == "clone")
            clones = {server for servers in cloned for server in servers}
            servers = {*plan.servers, *running_servers(self.machine), *clones}
            words: list[object] = ["bench", "count-traffic", "--seconds", load.seconds]
            words += ["--console", ",".join(server.console for server in servers)]
            words += ["--ca", self.machine.kit.authority, "--every", 10, "--links"]
            self.run("traffic", words, "-Xmx512m")

    def run(self, name: str, words: list[object], java_options: str) -> None:
        with (self.folder / f"{name}.txt").open("w") as text:
            output: dict[str, Any] = {"stdout": text, "stderr": text}
            self.programs.append(self.machine.ratchet(words, java_options, **output))
