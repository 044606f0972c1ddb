"""The cluster has one time, whatever a minority of its clocks say."""

import population as people
from checks.history import CLOCK_MARGIN, History, Verdict
from record import INVALID_CREDENTIALS


def accounts_end_on_time(history: History) -> Verdict:
    verdict = Verdict()
    for op in history.record.ops:
        if op.kind == "term" and (op.ok or op.code == INVALID_CREDENTIALS):
            problem = f"the {op.key} account got {op.code} on {op.server}"
            verdict.expect(op.ok == (people.ENDS[op.key] > 0), problem, op.line)
    return verdict


def changes_dated_right(history: History) -> Verdict:
    """A date is cut to whole seconds, so it may be one more too early."""
    verdict = Verdict()
    for op in history.record.ops:
        if op.kind == "dated" and op.ok:
            at = op.seen["at"]
            right = op.start - 1 - CLOCK_MARGIN <= at <= op.end + CLOCK_MARGIN
            problem = f"{op.server} dated a change {at - op.start:+.0f} s off"
            verdict.expect(right, problem, op.line)
    return verdict
