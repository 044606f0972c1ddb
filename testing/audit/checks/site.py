"""A site answers as one server would, goes on without half of itself, and says when it is not whole."""

import math
from collections.abc import Callable

from checks import forward
from checks.history import WRITES, History, Verdict
from record import INVALID_CREDENTIALS, Op

GOES_ON_WITHIN = 5.0


def in_force(history: History) -> Verdict:
    """After an acknowledgement, no server of that site answers without the write."""
    return _one_view(history, lambda op: op.end if op.kind in WRITES else math.inf)


def reads_go_forward(history: History) -> Verdict:
    """Nor without what any client has read in that site, wherever it was written."""
    return _one_view(history, lambda op: op.end)


def _one_view(history: History, binding_from: Callable[[Op], float]) -> Verdict:
    """The one exception is a revert that nothing detects, which can help both parts of
    a split site to go on."""
    sites = {event.server: event.detail for event in history.record.events_of("site")}
    excused = forward.after_undetected_revert(history, sites.get)

    def site(op: Op) -> str | None:
        if op.start < history.upgraded_at or excused(op):
            return None
        return sites.get(op.server)

    def older(key: str, value: str, than: str) -> bool:
        """A write that began after another's acknowledgement in its site has seen it."""
        first, second = history.writes[key].get(value), history.writes[key].get(than)
        if not first or not second:
            return False
        in_turn = first.ok and first.end < second.start
        return (
            (in_turn and site(first) is not None and site(first) == site(second))
            or second.seen.get("description") == value
            or history.surely_older(key, value, than)
        )

    return forward.walk_of(history, site, binding_from, older).verdict


def minority_refuses(history: History) -> Verdict:
    """A server that reaches too few of its site answers no request."""
    verdict = Verdict()
    for event, op in history.during("outvoted"):
        if op.kind != "copy":
            answered = op.ok or op.code == INVALID_CREDENTIALS
            problem = f"{op.server} answered a {op.kind} without its site"
            verdict.expect(not answered, problem, event.line, op.line)
    return verdict


def half_goes_on(history: History) -> Verdict:
    verdict = Verdict()
    for event in history.record.events_of("halved"):
        seconds = event.end - event.start
        problem = f"{event.server} needed {seconds:.1f} s without half of its site"
        verdict.expect(seconds <= GOES_ON_WITHIN, problem, event.line)
    return verdict


def says_so(history: History) -> Verdict:
    verdict = Verdict()
    for event in history.record.events_of("told", "untold"):
        problem = f"{event.server} did not say {event.detail}"
        verdict.expect(event.kind == "told", problem, event.line)
    return verdict
