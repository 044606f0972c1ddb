"""Where the time of a recovery went, from each machine's samples of every second."""

import json
import math
import statistics
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from trial.plan import Server
from trial.usage import RECEIVED, SHARES, THREADS

# A transfer lasts from this share of all that the machine received until as much is left.
EDGE = 0.03
PHASES = ("before the bytes", "transfer", "after the bytes")
SHOWN_THREADS = 4

Row = dict[str, Any]


@dataclass(frozen=True)
class Recovery:
    server: Server
    began: float
    seconds: float
    rows: list[Row]

    @staticmethod
    def read(folder: Path, server: Server, began: float, seconds: float) -> "Recovery":
        file = folder / f"seconds-{server.machine}.jsonl"
        lines = file.read_text().splitlines() if file.exists() else []
        return Recovery(server, began, seconds, [json.loads(line) for line in lines])

    def total(self, start: float, end: float) -> dict[str, float]:
        """Each figure of the server and its machine, times the seconds that it held."""
        found: dict[str, float] = {}
        for row in self.rows:
            until = row["at"] - self.began
            overlap = min(end, until) - max(start, until - row["seconds"])
            if overlap > 0:
                figures = row[self.server.host] | row.get(self.server.name, {})
                for name, value in figures.items():
                    found[name] = found.get(name, 0) + value * overlap
        return found

    def megabytes(self, end: float) -> float:
        return self.total(0, end).get(RECEIVED, 0)

    def moment_of(self, share: float) -> float:
        wanted, low, high = share * self.megabytes(self.seconds), 0.0, self.seconds
        while high - low > 0.01:
            middle = (low + high) / 2
            low, high = (
                (middle, high) if self.megabytes(middle) < wanted else (low, middle)
            )
        return high

    def bounds(self) -> list[float]:
        return [0, self.moment_of(EDGE), self.moment_of(1 - EDGE), self.seconds]


def spread(values: list[float]) -> list[float]:
    """When half, 90% and all were done."""
    ranked = sorted(values)
    return [ranked[math.ceil(share * len(ranked)) - 1] for share in (0.5, 0.9, 1)]


def use(totals: list[dict[str, float]], seconds: float) -> str:
    """The means over so many seconds of servers' time."""
    names = {name for total in totals for name in total}
    mean = {n: sum(t.get(n, 0) for t in totals) / max(seconds, 0.01) for n in names}
    threads = Counter({n[len(THREADS) :]: mean[n] for n in names if THREADS in n})
    line = "".join(f" {mean.get(name, 0):4.0f}" for name in (*SHARES, RECEIVED))
    busiest = threads.most_common(SHOWN_THREADS)
    return f"{line} | " + ", ".join(f"{name} {cores:.2f}" for name, cores in busiest)


def lines(recoveries: list[Recovery]) -> list[str]:
    """Each phase's use counts until 90% of the servers have ended it."""
    bounds = [recovery.bounds() for recovery in recoveries]
    megabytes = statistics.median(r.megabytes(r.seconds) for r in recoveries)
    found = [
        f"    The median machine received {megabytes:,.0f} MB.",
        f"    {'Ended at, s':20}  half   90%  last | % of cores: compute, kernel,"
        " disk, stolen, idle; MB/s | busiest threads' cores",
    ]
    for i, phase in enumerate(PHASES):
        ends = spread([each[i + 1] for each in bounds])
        spans = [(each[i], max(each[i], min(each[i + 1], ends[1]))) for each in bounds]
        totals = [r.total(*span) for r, span in zip(recoveries, spans)]
        line = f"    {phase:20}" + "".join(f" {end:5.1f}" for end in ends)
        found.append(f"{line} |{use(totals, sum(end - at for at, end in spans))}")
    if len(recoveries) > 1:
        found.append("    The last, with the ends of their three phases")
        ranked = sorted(zip(recoveries, bounds), key=lambda each: -each[0].seconds)
        for last, ends in ranked[: math.ceil(len(ranked) / 10)]:
            line = f"    {last.server.name:20}" + "".join(
                f" {e:5.1f}" for e in ends[1:]
            )
            found.append(f"{line} |{use([last.total(0, last.seconds)], last.seconds)}")
    return found
