"""Samples what a machine and its servers use. Each second becomes a line of JSON."""

import json
import os
import re
import shutil
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from trial import requests
from trial.founding import UNFOLDED
from trial.machine import Machine
from trial.process import ServerProcess, ever_started

BUSIEST_THREADS = 10
THREADS = "cores: "
RECEIVED = "machine receives, MB/s"
STOLEN = "machine's time stolen, %"
# The column in /proc/net/dev, and the unit.
TRAFFIC = {
    RECEIVED: (0, 1e6),
    "machine sends, MB/s": (8, 1e6),
    "machine sends, packets/s": (9, 1),
}
# All of a machine's time, by its columns in /proc/stat.
SHARES = {
    "machine computes, %": (0, 1),
    "machine in kernel, %": (2, 5, 6),
    "machine waits for disk, %": (4,),
    STOLEN: (7,),
    "machine idle, %": (3,),
}

Figures = dict[str, dict[str, float]]
# By a thread's ID: its name without the number, the seconds that it ran, and those that it waited for a core.
Threads = dict[str, tuple[str, float, float]]


class Usage(threading.Thread):
    def __init__(self, machine: Machine, folder: Path) -> None:
        super().__init__(daemon=True)
        self.file = folder / f"seconds-{machine.number}.jsonl"
        self.machine = machine
        self.began = time.time()
        self.done = threading.Event()
        self.samples: dict[str, dict[str, list[float]]] = {}
        self.second: Figures = defaultdict(dict)
        self.threads: dict[int, Threads] = {}
        self.requests: dict[str, dict[str, requests.Counts]] = {}
        self.first_metrics = {p.server: p.metrics() for p in ever_started(machine)}

    def note(self, figure: str, subject: str, value: float) -> None:
        self.samples.setdefault(figure, {}).setdefault(subject, []).append(value)
        self.second[subject][figure] = round(value, 2)

    def run(self) -> None:
        host = self.machine.plan.host(self.machine.number)
        pids = (process.pid for process in ever_started(self.machine))
        self.threads = {pid: thread_times(pid) for pid in pids if pid}
        ticks, traffic, sampled = machine_ticks(), machine_traffic(), time.time()
        while not self.done.wait(1):
            seconds, sampled = time.time() - sampled, time.time()
            before, ticks = ticks, machine_ticks()
            spent = [new - old for new, old in zip(ticks, before)]
            for figure, columns in SHARES.items():
                self.note(
                    figure, host, 100 * sum(spent[i] for i in columns) / sum(spent)
                )
            earlier, traffic = traffic, machine_traffic()
            carried = busiest(earlier, traffic)
            for (figure, (_, unit)), count in zip(TRAFFIC.items(), carried):
                self.note(figure, host, count / seconds / unit)
            disk = shutil.disk_usage(self.machine.work)
            self.note("disk full, %", host, 100 * disk.used / (disk.used + disk.free))
            for process in ever_started(self.machine):
                with suppress(OSError):  # A fault may end it at any time.
                    self.sample(process, seconds)
            with self.file.open("a") as file:
                span = {"at": round(sampled, 2), "seconds": round(seconds, 2)}
                print(json.dumps({**span, **self.second}), file=file)
            self.second.clear()

    def sample(self, process: ServerProcess, seconds: float) -> None:
        if not (pid := process.pid):
            return
        name = process.server.name
        resident = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
        self.note(
            "server's memory, GB", name, resident * os.sysconf("SC_PAGE_SIZE") / 1e9
        )
        before, now = self.threads.get(pid, {}), thread_times(pid)
        self.threads[pid] = now
        running: dict[str, float] = defaultdict(float)
        queued = 0.0
        for thread, (kind, ran, waited) in now.items():
            _, ran_before, waited_before = before.get(thread, (kind, 0, 0))
            running[kind] += (ran - ran_before) / seconds
            queued += (waited - waited_before) / seconds
        self.note("server's cores", name, sum(running.values()))
        self.note("threads waiting for a core", name, queued)
        for kind, cores in running.items():
            self.note(f"{THREADS}{kind}", name, cores)
            if not self.second[name][f"{THREADS}{kind}"]:
                del self.second[name][f"{THREADS}{kind}"]

    def note_metrics(self, process: ServerProcess) -> None:
        name, last = process.server.name, process.metrics()
        if links := last.get("ratchet_links"):
            self.note("links at the end", name, links)
        restarted = last.get("ratchet_uptime_seconds", 0) < time.time() - self.began - 1
        first = {} if restarted else self.first_metrics.get(process.server, {})
        self.requests[name] = requests.counted(first, last)
        if unfolded := last.get(UNFOLDED):
            self.note("unfolded changes, millions", name, unfolded / 1e6)

    def finish(self) -> dict[str, Figures]:
        """The mean and the peak of each figure, by server or machine."""
        self.done.set()
        self.join()
        for process in ever_started(self.machine):
            log = process.gc_log.read_text()
            for at, pause in re.findall(r"\[(\d+)ms\].* Pause .* ([\d.]+)ms", log):
                if int(at) / 1000 >= self.began:
                    self.note("collector pause, ms", process.server.name, float(pause))
            self.note_metrics(process)
        found: dict[str, Figures] = defaultdict(dict)
        for figure, subjects in self.samples.items():
            for subject, values in subjects.items():
                mean = sum(values) / len(values)
                found[figure][subject] = {"mean": mean, "peak": max(values)}
        threads = [figure for figure in found if figure.startswith(THREADS)]
        threads.sort(key=lambda figure: max(s["mean"] for s in found[figure].values()))
        for figure in threads[:-BUSIEST_THREADS]:
            del found[figure]
        return found


def thread_times(pid: int) -> Threads:
    found: Threads = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with suppress(OSError):
            kind = (task / "comm").read_text().rstrip("-#0123456789\n")
            ran, waited, _ = (task / "schedstat").read_text().split()
            found[task.name] = (kind, int(ran) / 1e9, int(waited) / 1e9)
    return found


def machine_traffic() -> dict[str, list[int]]:
    """By interface."""
    lines = Path("/proc/net/dev").read_text().splitlines()[2:]
    rows = {name: row.split() for name, row in (line.split(":") for line in lines)}
    return {name: [int(rows[name][i]) for i, _ in TRAFFIC.values()] for name in rows}


def busiest(before: dict[str, list[int]], now: dict[str, list[int]]) -> list[int]:
    """What one interface carried meanwhile, since a tunnel's traffic counts on two."""
    both = before.keys() & now.keys()
    return max(([b - a for a, b in zip(before[n], now[n])] for n in both), key=sum)


def machine_ticks() -> list[int]:
    return [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
