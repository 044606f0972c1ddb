"""Invocation IDs change when they must and only then, and the gate holds."""

from checks.history import History, Verdict
from record import Op


def _answers(history: History) -> list[Op]:
    return [op for op in history.record.ops if op.code is not None and op.invocation]


def new_after_loss(history: History) -> Verdict:
    """No request sent after a loss is served under an earlier or borrowed identity."""
    verdict = Verdict()
    losses = history.record.events_of("lost")
    first: dict[str, Op] = {}
    for op in _answers(history):
        earliest = first.setdefault(op.invocation, op)
        if op.code in (51, 52):
            continue
        problem = f"{op.server} has the invocation ID of {earliest.server}"
        verdict.expect(earliest.server == op.server, problem, earliest.line, op.line)
        for loss in losses:
            if loss.server == op.server and earliest.end < loss.start:
                if loss.end < op.start:
                    problem = f"{op.server} answered under its old invocation ID"
                    verdict.findings.append((problem, [loss.line, op.line]))
    return verdict


def kept_otherwise(history: History) -> Verdict:
    """A server has no more new identities than it has had losses.

    A power cut may count, because it can take a record that a peer already holds.
    """
    verdict = Verdict()
    losses = history.record.events_of("lost", "undetected", "damaged", "power-cut")
    last: dict[str, Op] = {}
    seen: set[str] = set()
    for op in _answers(history):
        if op.kind != "connect":
            continue
        before = last.get(op.server)
        if before and op.invocation not in seen:
            causes = [
                loss
                for loss in losses
                if loss.server == op.server
                and loss.start < op.end
                and (loss.end > before.start or loss.kind == "undetected")
            ]
            problem = f"{op.server} took a new invocation ID with no loss"
            verdict.expect(causes, problem, before.line, op.line)
            if causes and all(loss.kind == "undetected" for loss in causes):
                losses.remove(causes[0])
        elif before:
            verdict.judged += 1
        if op.invocation not in seen or (before and before.invocation == op.invocation):
            last[op.server] = op
        seen.add(op.invocation)
    return verdict


def _during(history: History, window: str, kind: str, problem: str) -> Verdict:
    verdict = Verdict()
    for event, op in history.during(window):
        if op.kind == kind:
            text = f"{op.server} {problem} ({event.detail})"
            verdict.expect(not op.ok, text, event.line, op.line)
    return verdict


def closed_at_gate(history: History) -> Verdict:
    return _during(history, "gated", "connect", "answered before it could catch up")


def no_vote_at_gate(history: History) -> Verdict:
    return _during(history, "no-pool", "add", "got IDs by the vote of a stale voter")
