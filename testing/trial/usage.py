"""Samples what a machine and its servers use, once a second."""

import os
import re
import shutil
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from trial.machine import Machine
from trial.process import ServerProcess, ever_started

BUSIEST_THREADS = 10

Figures = dict[str, dict[str, float]]


class Usage(threading.Thread):
    def __init__(self, machine: Machine) -> None:
        super().__init__(daemon=True)
        self.machine = machine
        self.began = time.time()
        self.done = threading.Event()
        self.samples: dict[str, dict[str, list[float]]] = {}
        self.cpu_seconds: dict[int, float] = {}
        self.first_metrics = {p.server: p.metrics() for p in ever_started(machine)}
        self.first_threads = {p.pid: thread_seconds(p) for p in ever_started(machine)}

    def note(self, figure: str, subject: str, value: float) -> None:
        self.samples.setdefault(figure, {}).setdefault(subject, []).append(value)

    def run(self) -> None:
        host = self.machine.plan.host(self.machine.number)
        ticks, sampled = machine_ticks(), time.time()
        while not self.done.wait(1):
            before, ticks = ticks, machine_ticks()
            spent = [new - old for new, old in zip(ticks, before)]
            idle, waiting, stolen = (100 * spent[i] / sum(spent) for i in (3, 4, 7))
            self.note("machine busy, %", host, 100 - idle - waiting - stolen)
            self.note("machine waits for disk, %", host, waiting)
            self.note("machine's time stolen, %", host, stolen)
            disk = shutil.disk_usage(self.machine.work)
            self.note("disk full, %", host, 100 * disk.used / (disk.used + disk.free))
            seconds, sampled = time.time() - sampled, time.time()
            for process in ever_started(self.machine):
                with suppress(OSError):  # A fault may end it at any time.
                    self.sample(process, seconds)

    def sample(self, process: ServerProcess, seconds: float) -> None:
        if not (pid := process.pid):
            return
        name = process.server.name
        stat = stat_fields(Path(f"/proc/{pid}"))
        used = cpu_seconds(stat)
        if pid in self.cpu_seconds:
            self.note("server's cores", name, (used - self.cpu_seconds[pid]) / seconds)
        self.cpu_seconds[pid] = used
        resident = int(stat[21]) * os.sysconf("SC_PAGE_SIZE")
        self.note("server's memory, GB", name, resident / 1e9)

    def note_metrics(self, process: ServerProcess) -> None:
        name, last = process.server.name, process.metrics()
        if links := last.get("ratchet_links"):
            self.note("links at the end", name, links)
        restarted = last.get("ratchet_uptime_seconds", 0) < time.time() - self.began - 1
        first = {} if restarted else self.first_metrics.get(process.server, {})
        stages: dict[str, float] = defaultdict(float)
        for key, seconds in last.items():
            if stage := re.match(r'ratchet_ldap_slow_seconds.*stage="(.*?)"', key):
                stages[stage[1]] += seconds - first.get(key, 0)
        for stage_name, seconds in stages.items():
            self.note(f"slow, s: {stage_name}", name, seconds)

    def note_threads(self, process: ServerProcess) -> None:
        seconds = time.time() - self.began
        if seconds > 1 and process.pid in self.first_threads:
            first, last = self.first_threads[process.pid], thread_seconds(process)
            spent = sorted((last[kind] - first.get(kind, 0), kind) for kind in last)
            for used, kind in spent[-BUSIEST_THREADS:]:
                self.note(f"cores: {kind}", process.server.name, used / seconds)

    def finish(self) -> dict[str, Figures]:
        """The mean and the peak of each figure, by server or machine."""
        self.done.set()
        self.join()
        for process in ever_started(self.machine):
            log = process.gc_log.read_text()
            for at, pause in re.findall(r"\[(\d+)ms\].* Pause .* ([\d.]+)ms", log):
                if int(at) / 1000 >= self.began:
                    self.note("collector pause, ms", process.server.name, float(pause))
            self.note_threads(process)
            self.note_metrics(process)
        found: dict[str, Figures] = defaultdict(dict)
        for figure, subjects in self.samples.items():
            for subject, values in subjects.items():
                mean = sum(values) / len(values)
                found[figure][subject] = {"mean": mean, "peak": max(values)}
        return found


def stat_fields(task: Path) -> list[str]:
    return (task / "stat").read_text().rpartition(") ")[2].split()


def cpu_seconds(stat: list[str]) -> float:
    return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")


def thread_seconds(process: ServerProcess) -> dict[str, float]:
    """The CPU time of its living threads, by name without the number."""
    found: dict[str, float] = defaultdict(float)
    for task in Path(f"/proc/{process.pid}").glob("task/*") if process.pid else []:
        with suppress(OSError):
            kind = (task / "comm").read_text().rstrip("-#0123456789\n")
            found[kind] += cpu_seconds(stat_fields(task))
    return found


def machine_ticks() -> list[int]:
    return [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
