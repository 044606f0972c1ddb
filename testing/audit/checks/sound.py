"""Damage is never served, never spreads, and is repaired."""

from checks.history import History, Verdict
from record import INVALID_CREDENTIALS

OPERATIONS_ERROR, OTHER = 1, 80


def never_served(history: History) -> Verdict:
    """People who never change sign in, rooms are as imported, and no request just fails."""
    verdict = Verdict()
    for op in history.record.ops:
        if op.kind == "badge" and op.code is not None:
            problem = f"{op.key} could not sign in on {op.server}"
            verdict.expect(op.code != INVALID_CREDENTIALS, problem, op.line)
        elif op.kind == "roll-call" and op.ok:
            problem = f"rooms are missing or wrong on {op.server}: {op.seen['wrong']}"
            verdict.expect(not op.seen["wrong"], problem, op.line)
        if op.code in (OPERATIONS_ERROR, OTHER) and op.kind != "copy":
            problem = f"{op.kind} on {op.server} failed: {op.message}"
            verdict.expect(False, problem, op.line)
    return verdict


def _holders(history: History, itself: bool) -> Verdict:
    verdict = Verdict()
    for event in history.record.events_of("damaged"):
        found = [s for s in event.detail.split() if (s == event.server) == itself]
        problem = f"the bit that flipped on {event.server} is in use on {found}"
        verdict.expect(not found, problem, event.line)
    return verdict


def never_spread(history: History) -> Verdict:
    return _holders(history, itself=False)


def repaired(history: History) -> Verdict:
    return _holders(history, itself=True)
