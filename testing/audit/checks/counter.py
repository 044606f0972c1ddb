"""Conditional writes have one order, whichever servers take them."""

import heapq

import population as people
from checks.history import History, Verdict


def one_number_each(history: History) -> Verdict:
    """No two clients get one number, a later one gets a higher, and the counter ends
    at what the saved and the unanswered requests add up to."""
    verdict = Verdict()
    takes = [op for op in history.record.ops if op.kind == "take" and not op.refused]
    lines: dict[int, int] = {}
    pending: list[tuple[float, int]] = []
    highest = 0
    for op in (op for op in takes if op.ok):
        while pending and pending[0][0] < op.start:
            highest = max(highest, heapq.heappop(pending)[1])
        number = op.seen["number"]
        rival = lines.get(number, lines.get(highest, 0))
        problem = f"{op.value} on {op.server} got {number}, with {highest} given out"
        verdict.expect(
            number > highest and number not in lines, problem, rival, op.line
        )
        lines[number] = op.line
        heapq.heappush(pending, (op.end, number))
    for replica in history.record.replicas:
        if entry := replica.entries.get(people.person(people.COUNTER)):
            last = int(entry[people.COUNT][0])
            problem = f"the counter ends at {last} on {replica.server}"
            right = max(lines, default=0) <= last <= len(takes)
            verdict.expect(right, problem, replica.line)
    return verdict
