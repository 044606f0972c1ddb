"""The tables that a run ends with."""

from collections import Counter
from dataclasses import dataclass
from functools import reduce
from operator import add
from statistics import median

from mates.recording import KINDS, Recording, percentile_millis
from mates.usage import Usage


@dataclass(frozen=True)
class Turn:
    """One playing of a fault, and the servers whose clients count."""

    fault: str
    seconds: range
    servers: list[str]
    victims: list[str]
    usage: Usage


def _figures(
    servers: list[str], seconds: range, recordings: dict[str, Recording]
) -> dict[str, float]:
    row: dict[str, float] = {}
    failed = 0
    for kind in KINDS:
        micros: Counter[int] = Counter()
        for server in servers:
            for second in seconds:
                if found := recordings[server].seconds.get((kind, second)):
                    micros.update(found.micros)
                    failed += found.failed
        for name, percent in (("p50", 50), ("p99", 99), ("max", 100)):
            row[f"{kind} {name}"] = percentile_millis(micros, percent)
    return row | {"failed": failed}


def _table(title: str, rows: dict[str, list[dict[str, float]]]) -> None:
    print(title)
    if rows:
        columns = list(next(iter(rows.values()))[0])
        print(f"{'':14}", *columns)
        for fault, runs in rows.items():
            cells = (
                f"{median(run[name] for run in runs):{len(name)}.1f}"
                for name in columns
            )
            print(
                f"{fault:14}",
                *cells,
                "| write p99s",
                *(f"{r['write p99']:.0f}" for r in runs),
            )


def show(turns: list[Turn], recordings: dict[str, Recording], threads: bool) -> None:
    by_fault = {
        turn.fault: [it for it in turns if it.fault == turn.fault] for turn in turns
    }
    print(
        "Each healthy server's cores, and the seconds that their slow requests waited, by stage."
    )
    for fault, same in by_fault.items():
        usage = reduce(add, (turn.usage for turn in same))
        seconds = sum(len(turn.seconds) * len(turn.servers) for turn in same)
        stages = (
            f"{name} {ms / 1000:.1f}" for name, ms in usage.slow_stages.most_common(6)
        )
        print(
            f"{fault:14} {usage.run.total() / 1000 / seconds:.2f} cores;",
            ", ".join(stages),
        )
        for name, millis in usage.run.most_common(10 if threads else 0):
            wakes = usage.wakes[name] / seconds
            print(
                f"{'':14} {name}: {millis / 1000 / seconds:.3f} cores, {wakes:.0f} wake-ups"
            )
    _table(
        "The victim's own clients, in ms. A cell is the median of the rounds.",
        {
            fault: [_figures(turn.victims, turn.seconds, recordings) for turn in same]
            for fault, same in by_fault.items()
            if same[0].victims
        },
    )
    _table(
        "The healthy servers' clients.",
        {
            fault: [_figures(turn.servers, turn.seconds, recordings) for turn in same]
            for fault, same in by_fault.items()
        },
    )
    print("Wrong answers:", sum(recording.wrong for recording in recordings.values()))
