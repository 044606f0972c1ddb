"""Reads a record as facts about two kinds of thing.

An *item* (an entry, or one member of a group) is added once and may then be removed.
Only an administrator's undelete brings an entry back.
A *register* (a description, a password, an entry's name) takes values that never
repeat, and shows the one with the highest stamp among those that a server holds.
"""

import bisect
import math
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

from client import desk, identity, members
from record import INVALID_CREDENTIALS, Event, Op, Record, Replica

ENTRY = frozenset({"entry"})
NOTHING: frozenset[str] = frozenset()
WRITES = {"set", "password", "join", "leave", "add", "rename", "delete", "undelete"}
# Stamps follow the cluster's one time. Of two writes further apart than this, the later
# must win, whatever a server's own clock says.
CLOCK_MARGIN = 1.0


@dataclass
class Verdict:
    """How many cases a check judged, and the broken ones with their record lines."""

    judged: int = 0
    findings: list[tuple[str, list[int]]] = field(default_factory=list)

    def expect(self, holds: object, problem: str, *lines: int) -> None:
        self.judged += 1
        if not holds:
            self.findings.append((problem, list(lines)))


@dataclass(slots=True)
class Fact:
    """What one answer shows of its key, and what it saved there."""

    op: Op
    present: frozenset[str] = NOTHING
    complete: bool = False  # Items that are not in `present` were absent.
    added: str | None = None
    removed: str | None = None
    read: str | None = None
    wrote: str | None = None
    denied: str | None = None


def within(op: Op, event: Event) -> bool:
    return op.server == event.server and event.start < op.start and op.end < event.end


def fact(op: Op) -> Fact | None:
    if op.kind == "bind" and op.code == INVALID_CREDENTIALS:
        return Fact(op, denied=op.value)
    if not op.ok:
        return None
    match op.kind:
        case "set":
            return Fact(op, read=op.seen.get("description"), wrote=op.value)
        case "get":
            return Fact(op, read=op.seen.get("description", ""))
        case "password":
            return Fact(op, wrote=op.value)
        case "bind":
            return Fact(op, read=op.value)
        case "join":
            return Fact(op, added=op.value)
        case "leave":
            return Fact(op, frozenset({op.value}), removed=op.value)
        case "members":
            return Fact(op, frozenset(op.seen.get("members", [])), True)
        case "add":
            return Fact(op, added="entry", wrote=op.value)
        case "rename":
            return Fact(op, ENTRY, read=op.seen["name"], wrote=op.value)
        case "delete":
            return Fact(op, ENTRY, removed="entry")
        case "find":
            present = ENTRY if op.seen else NOTHING
            return Fact(op, present, True, read=op.seen.get("name"))
        case "sign-in":
            return Fact(op, ENTRY)
    return None


@dataclass
class Final:
    """A replica in the same terms."""

    replica: Replica
    items: dict[str, frozenset[str]] = field(default_factory=dict)
    registers: dict[str, str] = field(default_factory=dict)


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        forfeits = record.events_of("forfeit")
        self.facts = [
            found
            for op in record.ops
            if (found := fact(op))
            and not (op.alone and any(within(op, event) for event in forfeits))
        ]
        self.adds: dict[tuple[str, str], Op] = {}
        self.removals: dict[tuple[str, str], list[Op]] = defaultdict(list)
        self.undeletes: dict[str, list[Op]] = defaultdict(list)
        self.writes: dict[str, dict[str, Op]] = defaultdict(dict)
        for op in record.ops:
            item = (op.key, op.value if op.kind in ("join", "leave") else "entry")
            if op.kind in ("join", "add"):
                self.adds[item] = op
            if op.kind in ("leave", "delete") and not op.refused:
                self.removals[item].append(op)
            if op.kind == "undelete" and not op.refused:
                self.undeletes[op.key].append(op)
            if op.kind in ("set", "password", "add", "rename"):
                self.writes[op.key][op.value] = op
        self.walks: dict[str, Any] | None = None  # Kept here by checks.forward.
        self._barriers = record.events_of("barrier")
        # From here on, the promises that an earlier release did not make hold too.
        upgrades = [event.end for event in record.events_of("upgraded")] + [math.inf]
        self.upgraded_at = upgrades[0] if record.events_of("mixed") else -math.inf

    def during(self, window: str) -> list[tuple[Event, Op]]:
        """Each such event, with each request that its server had wholly within it."""
        events = self.record.events_of(window)
        return [(e, op) for e in events for op in self.record.ops if within(op, e)]

    def next_barrier(self, after: float) -> float:
        index = bisect.bisect_right(self._barriers, after, key=lambda e: e.start)
        return self._barriers[index].end if index < len(self._barriers) else math.inf

    def may_be_back(self, key: str, by: float = math.inf) -> bool:
        """Whether an undelete was sent by then, and not followed by a saved delete."""
        deletes = [op for op in self.removals.get((key, "entry"), []) if op.ok]
        return any(
            undelete.start < by
            and not any(
                undelete.ok and undelete.end < delete.start and delete.end < by
                for delete in deletes
            )
            for undelete in self.undeletes.get(key, [])
        )

    def may_be_removed(self, key: str, item: str, by: float = math.inf) -> bool:
        return any(op.start < by for op in self.removals.get((key, item), []))

    def surely_older(self, key: str, value: str, than: str) -> bool:
        first, second = self.writes[key].get(value), self.writes[key].get(than)
        if not first or not second:
            return False
        return first.ok and first.end + CLOCK_MARGIN < second.start

    @cached_property
    def finals(self) -> list[Final]:
        return [self._final(replica) for replica in self.record.replicas]

    def _final(self, replica: Replica) -> Final:
        final = Final(replica)
        for dn, entry in replica.entries.items():
            name = identity(dn, entry)["name"]
            if "employeeNumber" in entry:
                final.items[entry["employeeNumber"][0]] = ENTRY
                final.registers[entry["employeeNumber"][0]] = name
            elif name.startswith("desk"):
                final.registers[name] = desk(entry)["description"]
            elif ",ou=groups," in dn:
                final.items[name] = frozenset(members(name, entry))
        for op in self.record.ops:
            if op.client.startswith("final") and op.server == replica.server:
                if op.kind == "bind" and op.ok:
                    final.registers[op.key] = op.value
        return final
