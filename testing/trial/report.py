"""The report on one act, from the records of all machines."""

import json
import os
import re
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from trial import phases, requests
from trial.faults import Fault
from trial.machine import Machine, urls
from trial.plan import Server
from trial.usage import STOLEN, Figures

SHOWN_LINES = 10
LINE_WIDTH = 240
# The seconds that the guarantees give a heal.
CONVERGES_WITHIN = 60
# Work is timed from when it was due, and fails after three timeouts of 2 s.
PATIENCE = 6


class Report:
    def __init__(self, machine: Machine, folder: Path, measured_from: int) -> None:
        self.machine, self.folder, self.measured_from = machine, folder, measured_from
        found = folder.glob("machine-*.json")
        self.machines = [json.loads(file.read_text()) for file in found]
        self.lines = [f"{folder.name}, measured from {utc(measured_from)}Z"]
        self.passed = True
        self.struck: set[Server] = set()
        self.stolen = {
            host: figure["mean"]
            for each in self.machines
            for host, figure in each["usage"].get(STOLEN, {}).items()
        }

    def write(self, faults: list[Fault]) -> bool:
        """False after a wrong answer, a needless failure, a late recovery or no record."""
        if absent := len(self.machine.company) - len(self.machines):
            self.fail(f"{absent} machines sent no records")
        for fault in faults:
            if fault.verb not in ("cut", "heal"):
                self.struck.update(fault.servers(self.machine.plan))
        self.clients(faults)
        self.lines.append("")
        for index, fault in enumerate(faults):
            self.fault(index, fault)
        self.usage()
        self.logs()
        text = "\n".join(self.lines)
        (self.folder / "report.txt").write_text(text + "\n")
        print(text)
        return self.passed

    def fail(self, why: str) -> None:
        self.lines.append(f"FAILED: {why}")
        self.passed = False

    def clients(self, faults: list[Fault]) -> None:
        recordings = []
        for output in sorted(self.folder.glob("clients-*.txt")):
            recording = output.with_suffix(".rec")
            if recording.exists() and recording.stat().st_size:
                recordings.append(recording)
            else:
                self.fail(f"{output.stem}: {output.read_text()[-LINE_WIDTH:]}")
        if not recordings:
            return
        text = self.machine.output_of("bench", "report", "--timeline", *recordings)[1]
        (self.folder / "timeline.txt").write_text(text)
        self.lines += (n for n in text.splitlines() if not re.match(r"\d+ \|", n))
        if "wrong answers: 0" not in self.lines:
            self.fail("not every answer was right")
        self.failures(text, faults)
        self.lines += ["", "By site: failed, then p50, p99 and worst 5 s' p99 in ms"]
        by_site: dict[str, list[Path]] = defaultdict(list)
        for recording in recordings:
            by_site[recording.stem.split("-")[1]].append(recording)
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            self.lines += pool.map(self.site, by_site, by_site.values())
        self.lines += ["", *(self.folder / "traffic.txt").read_text().splitlines()[1:]]

    def failures(self, timeline: str, faults: list[Fault]) -> None:
        """Requests may fail from the first fault until a minute after the last."""
        moments = [self.measured_from + fault.second for fault in faults]
        excused = range(0)
        if moments:
            excused = range(min(moments) - PATIENCE, max(moments) + CONVERGES_WITHIN)
        failed = sum(
            int(count)
            for second, row in re.findall(r"(?m)^(\d+) \|(.*)", timeline)
            if int(second) not in excused
            for count in re.findall(r"(\d+) failed", row)
        )
        if failed:
            self.fail(f"{failed} requests failed with no fault to explain it")

    def site(self, name: str, recordings: list[Path]) -> str:
        """The clients of servers that were struck, or whose hosts were noisy, count apart too."""
        plan = self.machine.plan
        servers = plan.of_site(name)
        spared = [server for server in servers if server not in self.struck]
        quiet = [server for server in spared if self.is_quiet(server.host)]
        hosts = {file: plan.host(int(file.stem.split("-")[2])) for file in recordings}
        of_quiet = [file for file in recordings if self.is_quiet(hosts[file])]
        parts = {
            "struck": ([s for s in servers if s in self.struck], recordings),
            "spared": (spared, recordings),
            "quiet": (quiet, of_quiet),
        }
        lines, shown = [self.timings(name, recordings)], [(servers, recordings)]
        for label, (some, files) in parts.items():
            if some and files and (some, files) not in shown:
                shown.append((some, files))
                only = ["--only", urls(some), *files]
                lines.append(self.timings(f"  {len(some)} {label}", only))
        return "\n".join(lines)

    def is_quiet(self, host: str) -> bool:
        return self.stolen.get(host, 0) < requests.QUIET

    def timings(self, label: str, words: Sequence[object]) -> str:
        text = self.machine.output_of("bench", "report", "--json", *words)[1]
        figures, line = json.loads(text), f"{label:12}"
        for kind in ("sign_ins", "writes", "bare_round_trip"):
            if row := figures.get(kind):
                times = (row[f"{key}_ms"] for key in ("p50", "p99", "worst_5s_p99"))
                line += f" | {kind} {row['failed']}"
                line += "".join(f" {millis:6.1f}" for millis in times)
        alone = figures["saved_alone"]
        return f"{line} | saved alone {alone}" if alone else line

    def fault(self, index: int, fault: Fault) -> None:
        shares = [machine["faults"][index] for machine in self.machines]
        times = sorted((s, n) for share in shares for n, s in share["seconds"].items())
        line = f"At {fault.second} s, {fault.verb} {fault.targets}"
        if times:
            slowest = ", ".join(f"{name} {s:.1f}" for s, name in times[:-4:-1])
            end = "caught up" if fault.verb == "heal" else "saved a write"
            median, most, _ = phases.spread([seconds for seconds, _ in times])
            line += f": {len(times)} {end}, median {median:.1f} s, 90% {most:.1f} s"
            line += f"; slowest {slowest}"
        for share in shares:
            if "current" in share:
                line += f"; with the changes made meanwhile {share['current']:.1f} s"
        self.lines.append(line)
        self.recoveries(fault, shares)
        if fault.verb == "heal" and times and times[-1][0] > CONVERGES_WITHIN:
            self.fail(f"the heal took over {CONVERGES_WITHIN} s")
        for share in shares:
            if "error" in share:
                self.fail(share["error"])

    def recoveries(self, fault: Fault, shares: list[dict[str, Any]]) -> None:
        at = self.measured_from + fault.second
        found = [
            phases.Recovery.read(
                self.folder, server, share["began"].get(server.name, at), seconds
            )
            for server in fault.servers(self.machine.plan)
            for share in shares
            if (seconds := share["seconds"].get(server.name))
        ]
        self.lines += phases.lines(found) if found else []

    def usage(self) -> None:
        figures: dict[str, Figures] = defaultdict(dict)
        for machine in self.machines:
            for figure, subjects in machine["usage"].items():
                figures[figure] |= subjects
        counts = {n: c for each in self.machines for n, c in each["requests"].items()}
        self.lines += requests.lines(self.machine.plan, counts, self.stolen)
        self.lines += ["", f"{'':26} {'median':>8} {'highest mean':>12}{'peak':>24}"]
        for figure, subjects in sorted(figures.items()):
            median = statistics.median(each["mean"] for each in subjects.values())
            line = f"{figure:26} {median:8.2f}"
            for key in ("mean", "peak"):
                value, name = max((each[key], name) for name, each in subjects.items())
                line += f" {value:12.2f} {name:10}"
            self.lines.append(line.rstrip())

    def logs(self) -> None:
        since = utc(self.measured_from)
        shapes: Counter[str] = Counter()
        slow = []
        for log in (self.folder / "logs").iterdir():
            for line in log.read_text(errors="replace").splitlines():
                at, _, text = line.partition(" ")
                if not re.fullmatch(r"\d{4}-\S+Z", at) or at < since:
                    continue
                shapes[re.sub(r"\S*\d\S*(, \S*\d\S*)*", "#", text)[:120]] += 1
                if took := re.search(r"(?i)slow request.*?([\d.]+) ms", text):
                    slow.append((float(took[1]), f"{log.name} {at[11:]} {text}"))
        self.lines += ["", f"The most common of {shapes.total():,} lines in the logs"]
        self.lines += (f"{n:7} x {text}" for text, n in shapes.most_common(SHOWN_LINES))
        self.lines += ["", f"The slowest of {len(slow):,} slow requests in the logs"]
        slowest = sorted(slow, reverse=True)[:SHOWN_LINES]
        self.lines += (line[:LINE_WIDTH] for _, line in slowest)


def utc(second: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(second))
