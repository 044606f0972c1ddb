"""Reads and copies of the crowd show its changes, from their floor to their own end."""

import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

import crowd
from checks.history import History, Verdict
from crowd import EVERYONE, UNIX, Cell, key_of
from record import Op

Claim = tuple[Cell, Any]


class Timeline:
    """Each cell's values, by the number of the change that gave them."""

    def __init__(self, history: History) -> None:
        sent = [op for op in history.record.ops if op.kind == "shuffle"]
        self._starts = [op.start for op in sent]
        self._numbers = [0] + [op.seen["number"] for op in sent]
        self._saved: dict[Cell, list[tuple[int, Any]]] = defaultdict(list)
        self._unknown: dict[Cell, tuple[int, Any]] = {}
        for op in sent:
            for kind, key, value in op.seen["cells"]:
                if op.ok:
                    self._saved[kind, key].append((op.seen["number"], value))
                elif not op.refused:
                    self._unknown[kind, key] = (op.seen["number"], value)

    def ceiling(self, op: Op) -> int:
        return self._numbers[bisect.bisect(self._starts, op.end)]

    def began(self, claim: Claim, low: int, high: int) -> int:
        """The first change from low on after which an allowed claim held."""
        changes = [n for n, _ in self._saved.get(claim[0], ()) if low < n <= high]
        return next((n for n in [low, *changes] if self.allows(claim, n, n)), low)

    def constant(self, claim: Claim, low: int, high: int) -> bool:
        """Whether it held after every change from low to high."""
        changes = [n for n, _ in self._saved.get(claim[0], ()) if low < n <= high]
        return all(self.allows(claim, n, n) for n in [low, *changes])

    def allows(self, claim: Claim, low: int, high: int) -> bool:
        """Whether it held after some change from low to high."""
        cell, value = claim
        if cell in self._unknown:
            number, possible = self._unknown[cell]
            if possible == value and number <= high:
                return True
        for number, saved in reversed(self._saved.get(cell, ())):
            if number <= high and saved == value:
                return True
            if number <= low:
                return False
        return crowd.first_value(cell) == value


def _named(value: str) -> Iterator[Claim]:
    name, _, unit = value.partition(",")
    yield ("name", key_of(name)), name
    if unit:
        yield ("unit", key_of(name)), key_of(unit)
        yield ("name", key_of(unit)), unit


def _claims(seen: dict[str, Any]) -> set[Claim]:
    claims: set[Claim] = set()
    names = list(seen.get("names", []))
    for listing in seen.get("lists", []):
        group, keys = listing["group"], set(map(key_of, listing["restless"]))
        claims |= {((group, key), key in keys) for key in crowd.RESTLESS}
        names += listing["units"] + listing["restless"] * (group != UNIX)
    if key := seen.get("person"):
        groups = set(map(key_of, seen["names"])) | {EVERYONE for _ in seen["found"]}
        claims |= {((g, key), g in groups) for g in {EVERYONE, *crowd.GROUPS} - {UNIX}}
        names += seen["found"]
    return claims.union(*map(_named, names))


def _flaws(seen: dict[str, Any]) -> list[str]:
    flaws = [f"{dn} out of order or torn" for dn in seen.get("malformed", [])]
    lists = [seen.get("found", []), seen.get("names", [])]
    for listing in seen.get("lists", []):
        lists.append(listing["restless"])
        if listing["steady"] != crowd.steady(listing["group"]):
            flaws.append(f"{listing['steady']} in {listing['group']} who never changed")
    for values in lists:
        counts = Counter(map(key_of, values))
        flaws += [f"{key} twice" for key, count in counts.items() if count > 1]
    return flaws


def large_groups(history: History) -> Verdict:
    """Not a snapshot: each member, name and group must be right on its own,
    and no older than the connection has seen it."""
    verdict, timeline = Verdict(), Timeline(history)
    seen_at: dict[tuple[str, Cell], int] = {}
    for op in history.record.ops:
        if op.kind == "shuffle":
            problem = f"a valid change of {op.key} was refused: {op.message}"
            verdict.expect(op.code in (None, 0, 3, 51, 52), problem, op.line)
        elif op.kind == "crowd" and op.ok:
            span = floor, ceiling = op.seen["floor"], timeline.ceiling(op)
            wrong: list[object] = list(_flaws(op.seen))
            newer = {}
            for claim in _claims(op.seen):
                low = max(floor, seen_at.get((op.connection, claim[0]), 0))
                if timeline.allows(claim, low, low):
                    continue
                if timeline.allows(claim, low, ceiling):
                    newer[op.connection, claim[0]] = timeline.began(claim, low, ceiling)
                else:
                    wrong.append((claim, f"after {low}"))
            seen_at |= newer
            problem = f"{op.value} on {op.server}, at changes {span}, has {wrong[:3]}"
            verdict.expect(not wrong, problem, op.line)
    return verdict


def one_instant(history: History) -> Verdict:
    """An export or a backup that succeeds has the first N changes, and no others."""
    verdict, timeline = Verdict(), Timeline(history)
    undetected = history.record.events_of("undetected")
    for op in (op for op in history.record.ops if op.kind == "copy" and op.ok):
        excused = any(e.start < op.end and e.end > op.start for e in undetected)
        low, high = 0 if excused else op.seen["floor"], timeline.ceiling(op)
        instants, wrong = list(range(low, high + 1)), _flaws(op.seen)
        for claim in sorted(_claims(op.seen), key=str):
            ends = (instants[0], instants[-1])
            if timeline.constant(claim, *ends):
                continue
            instants = [n for n in instants if timeline.allows(claim, n, n)]
            if not instants:
                wrong.append(f"{claim}, where the rest fits changes {ends}")
                break
        verdict.expect(not wrong, f"{op.value} of {op.server}: {wrong[:3]}", op.line)
    return verdict


def same_at_rest(history: History) -> Verdict:
    """With no writes, an export and a restored cluster equal what a server listed."""
    verdict = Verdict()
    for op in (op for op in history.record.ops if op.kind == "at-rest"):
        wrong = [dn for dn, _, _ in op.seen["wrong"]]
        verdict.expect(
            not wrong, f"{op.value} of {op.server} differs: {wrong}", op.line
        )
    return verdict
