"""Nothing goes backward: on a connection, in a session, at an address, in the cluster.

Each of the four is a *view*: answers that must include what earlier ones showed.
"""

import graphlib
import heapq
import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from checks.history import Fact, History, Verdict
from record import Op

# Bounds the work for a busy key. Older values are ordered through the newer ones.
NEWEST = 6

# Whether, of a key's two values, the first must lose to the second.
Older = Callable[[str, str, str], bool]


@dataclass
class Known:
    """What a view has shown of one key, each with the line that showed it."""

    present: dict[str, int] = field(default_factory=dict)
    removed: dict[str, int] = field(default_factory=dict)
    values: dict[str, int] = field(default_factory=dict)


@dataclass
class Walk:
    older: Older
    verdict: Verdict = field(default_factory=Verdict)
    # For each key, (lower value, higher value) with the two lines that prove it.
    order: dict[str, dict[tuple[str, str], tuple[int, int]]] = field(
        default_factory=lambda: defaultdict(dict)
    )
    removed: dict[tuple[str, str], int] = field(default_factory=dict)


def walk_of(
    history: History,
    view: Callable[[Op], str | None],
    binding_from: Callable[[Op], float] = lambda op: op.end,
    older: Older | None = None,
) -> Walk:
    walk = Walk(older or history.surely_older)
    known: dict[tuple[str, str], Known] = defaultdict(Known)
    pending: list[tuple[float, int, Known, Fact, list[str], list[str]]] = []
    for index, fact in enumerate(history.facts):
        op = fact.op
        while pending and pending[0][0] < op.start:
            _learn(history, *heapq.heappop(pending)[2:])
        if (name := view(op)) is None:
            continue
        mine = known[name, op.key]
        gone = _judge_items(history, walk, mine, fact)
        _judge_register(history, walk, mine, fact)
        entry = (binding_from(op), index, mine, fact, gone, list(mine.values))
        heapq.heappush(pending, entry)
    return walk


def _judge_items(history: History, walk: Walk, known: Known, fact: Fact) -> list[str]:
    op, verdict = fact.op, walk.verdict
    verdict.judged += bool(known.present or known.removed or known.values)
    for item in fact.present & known.removed.keys():
        if history.may_be_back(op.key, op.start) or history.may_be_back(op.key, op.end):
            continue
        problem = f"{item} of {op.key} was gone, and is back on {op.server}"
        verdict.findings.append((problem, [known.removed[item], op.line]))
    gone = []
    for item in known.present.keys() - fact.present if fact.complete else []:
        if history.may_be_removed(op.key, item, op.end):
            gone.append(item)
            walk.removed[op.key, item] = op.line
        else:
            problem = f"{item} of {op.key} was there, and is missing on {op.server}"
            verdict.findings.append((problem, [known.present[item], op.line]))
    return gone + [fact.removed] if fact.removed else gone


def _judge_register(history: History, walk: Walk, known: Known, fact: Fact) -> None:
    op, findings = fact.op, walk.verdict.findings
    for value, line in known.values.items():
        for later in (fact.read, fact.wrote):
            if later is not None and later != value:
                walk.order[op.key].setdefault((value, later), (line, op.line))
                if walk.older(op.key, later, value):
                    problem = f"{op.key} went back from {value} to {later}"
                    findings.append((f"{problem} on {op.server}", [line, op.line]))
    if fact.read is not None and fact.wrote is not None:
        walk.order[op.key].setdefault((fact.read, fact.wrote), (op.line, op.line))
    if fact.denied in known.values and not any(
        other.value != fact.denied
        and not other.refused
        and other.start < op.end
        and not walk.older(op.key, other.value, fact.denied)
        for other in reversed(history.writes[op.key].values())
    ):
        problem = f"the newest password of {op.key} is refused on {op.server}"
        findings.append((problem, [known.values[fact.denied], op.line]))


def _learn(
    history: History, known: Known, fact: Fact, gone: list[str], lower: list[str]
) -> None:
    line = fact.op.line
    shown = fact.present | {fact.added} if fact.added else fact.present
    for item in shown - known.present.keys() - known.removed.keys():
        known.present[item] = line
    for item in gone:
        known.present.pop(item, None)
        known.removed.setdefault(item, line)
    value = fact.read if fact.wrote is None else fact.wrote
    if value is not None:
        for old in lower:
            known.values.pop(old, None)
        known.values[value] = line
        if len(known.values) > NEWEST:
            writes = history.writes[fact.op.key]
            age = lambda v: writes[v].start if v in writes else -math.inf
            del known.values[min(known.values, key=age)]


def after_undetected_revert(
    history: History, reach: Callable[[str], object] = lambda server: server
) -> Callable[[Op], bool]:
    """The documented exception: old data until the next barrier, on each server that
    has the same `reach` as the reverted one."""
    windows = [
        (reach(event.server), event.start, history.next_barrier(event.start))
        for event in history.record.events_of("undetected")
    ]
    return lambda op: any(
        reach(op.server) == where and op.end > start and op.start < end
        for where, start, end in windows
    )


def walks(history: History) -> dict[str, Walk]:
    if history.walks is None:
        next_barrier = history.next_barrier
        excused = after_undetected_revert(history)
        address = lambda op: None if excused(op) else op.server or None
        history.walks = {
            "connections": walk_of(history, lambda op: op.connection or None),
            "sessions": walk_of(history, lambda op: op.client if op.control else None),
            "addresses": walk_of(history, address),
            "cluster": walk_of(history, lambda _: "", lambda op: next_barrier(op.end)),
        }
    return history.walks


def connections(history: History) -> Verdict:
    return walks(history)["connections"].verdict


def sessions(history: History) -> Verdict:
    return walks(history)["sessions"].verdict


def addresses(history: History) -> Verdict:
    """An address never shows less than it once did, to any client, whatever its disk."""
    return walks(history)["addresses"].verdict


def cluster(history: History) -> Verdict:
    """No server, new clones included, shows less than all showed at the last barrier."""
    return walks(history)["cluster"].verdict


def order(history: History) -> dict[str, dict[tuple[str, str], tuple[int, int]]]:
    merged: dict[str, dict[tuple[str, str], tuple[int, int]]] = defaultdict(dict)
    for walk in reversed(walks(history).values()):
        for key, pairs in walk.order.items():
            merged[key].update(pairs)
    return merged


def one_order(history: History) -> Verdict:
    """All views together must fit one order of each register's values."""
    verdict = Verdict()
    for key, pairs in order(history).items():
        sorter: graphlib.TopologicalSorter[str] = graphlib.TopologicalSorter()
        for lower, higher in pairs:
            sorter.add(higher, lower)
        verdict.judged += 1
        try:
            sorter.prepare()
        except graphlib.CycleError as error:
            cycle = error.args[1]
            lines = [line for pair in zip(cycle, cycle[1:]) for line in pairs[pair]]
            verdict.findings.append((f"{key} went round: {' > '.join(cycle)}", lines))
    return verdict
