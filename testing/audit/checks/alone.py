"""A write is marked as saved alone if it must be, and only if it may be.

Both go by what the host did to servers and links, and not by what a server says.
"""

import bisect
import json
import math
from collections import defaultdict
from functools import cache

from checks.history import WRITES, History, Verdict
from record import Record

ALONE_AFTER = 5.0
# What servers get to notice that a line is back, and to dial again.
REDIAL = 2.0
# Behind more changes than this, a site goes on saving alone after a heal.
LONG_BACKLOG = 2500
READS = {"get", "members", "find", "search", "walk"}

Span = tuple[float, float]


class Network:
    """When each server may have been out of service, and each link down."""

    def __init__(self, record: Record) -> None:
        self._sites = {e.server: e.detail for e in record.events_of("site")}
        self._away = self._absences(record)
        changes = record.events_of("network")
        ends = [event.end for event in changes[1:]] + [math.inf]
        self._cuts = [
            (event.start, end, json.loads(event.detail))
            for event, end in zip(changes, ends)
        ]
        spans = [span for spans in self._away.values() for span in spans]
        spans += [(start, end) for start, end, _ in self._cuts]
        self._moments = sorted({moment for span in spans for moment in span})

    @staticmethod
    def _absences(record: Record) -> dict[str, list[Span]]:
        """An absence lasts until the server next answers a client."""
        answered = defaultdict(list)
        for op in record.ops:
            if op.ok:
                answered[op.server].append((op.start, op.end))
        absences = defaultdict(list)
        for event in record.events_of("away", "lost", "undetected", "damaged"):
            answers = answered[event.server]
            index = bisect.bisect(answers, (event.end, math.inf))
            back = answers[index][1] if index < len(answers) else math.inf
            absences[event.server].append((event.start, back))
        return absences

    def _reaches(self, one: str, other: str, at: float) -> bool:
        if any(start <= at < end for start, end in self._away[other]):
            return False
        return not any(
            sum(one in side or other in side for side in sides) > 1
            for start, end, sides in self._cuts
            if start <= at < end
        )

    def _is_alone(self, server: str, at: float) -> bool:
        mates = {s for s, site in self._sites.items() if site == self._sites[server]}
        heard = [s for s in mates if s == server or self._reaches(server, s, at)]
        others = self._sites.keys() - mates
        return not any(self._reaches(s, o, at) for s in heard for o in others)

    def lonely_spans(self, server: str) -> list[Span]:
        """When its mates in reach had no other site to go to. Gaps too short for a
        redial do not end a span."""
        spans: list[Span] = []
        for start, end in zip(self._moments, self._moments[1:]):
            if self._is_alone(server, start):
                if spans and start <= spans[-1][1] + REDIAL:
                    start = spans.pop()[0]
                spans.append((start, end))
        return spans


def _first_crossings(history: History) -> list[tuple[str, float]]:
    """Each site and moment at which a value that it saved alone first showed elsewhere."""
    sites = {e.server: e.detail for e in history.record.events_of("site")}
    waiting: dict[str, dict[str, str]] = defaultdict(dict)
    crossings = []
    for fact in history.facts:
        op, values = fact.op, waiting[fact.op.key]
        for value in [v for v in values if v == fact.read or v in fact.present]:
            if values[value] != sites[op.server]:
                crossings.append((values.pop(value), op.end))
        if op.alone and op.kind in ("set", "join"):
            values[op.value] = sites[op.server]
    return crossings


def _may_have_long_backlog(history: History, server: str, cut: Span) -> bool:
    """A server that restarted has no confirmation to count from, and assumes so."""
    record, (start, end) = history.record, cut
    if any(
        event.server == server and start - ALONE_AFTER < event.end and event.start < end
        for event in record.events_of("away", "lost", "undetected")
    ):
        return True
    sites = {e.server: e.detail for e in record.events_of("site")}
    changes = 0
    for op in (op for op in record.ops if op.start < end):
        if op.kind == "tide" and start < history.next_barrier(op.end):
            changes += op.seen["changes"]
        elif start < op.end and sites.get(op.server) == sites[server]:
            changes += op.kind not in READS
    return changes > LONG_BACKLOG


def only_when_alone(history: History) -> Verdict:
    """Load, delay, backlog and a short pause waive nothing.

    A site that the journal has outrun takes no changes until it has swept. So marks may
    go on after a heal, until a client has read in another site what was saved alone.
    Behind a long backlog they may then go on for as long again.
    """
    sites = {e.server: e.detail for e in history.record.events_of("site")}
    verdict, network = Verdict(), Network(history.record)
    crossings = _first_crossings(history)

    @cache
    def allowed(server: str) -> list[Span]:
        spans: list[Span] = []
        for start, end in network.lonely_spans(server):
            if start + ALONE_AFTER <= end:
                seen = [
                    t
                    for s, t in crossings
                    if s == sites[server] and t > start + ALONE_AFTER
                ]
                linked = max(end, min([*seen, history.next_barrier(end)]))
                began, until = start + ALONE_AFTER, linked + REDIAL
                if spans and began <= spans[-1][1]:
                    began, _ = spans[-1]  # It may never have stopped.
                cut = (began - ALONE_AFTER, until)
                if _may_have_long_backlog(history, server, cut):
                    until += until - began
                spans.append((began, until))
        return spans

    for op in (op for op in history.record.ops if op.alone):
        due = any(
            start <= op.end and op.start < end for start, end in allowed(op.server)
        )
        problem = f"{op.server} saved a write alone, with another site in reach"
        verdict.expect(due, problem, op.line)
    return verdict


def marked_in_a_cut(history: History) -> Verdict:
    verdict = Verdict()
    for event, op in history.during("cut-off"):
        if op.kind in WRITES and op.ok:
            problem = f"{op.server} saved a write in a cut, and did not mark it"
            verdict.expect(op.alone, problem, event.line, op.line)
    return verdict
