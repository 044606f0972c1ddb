"""Searches of the intake find what its saved changes add up to, and nothing else."""

from collections import Counter

from checks.history import History, Verdict
from record import Op
from roster import Roster, as_filter, took_effect


def exact_answers(history: History) -> Verdict:
    verdict, roster = Verdict(), Roster()
    known: dict[str, list[str]] = {}
    for op in history.record.ops:
        if op.kind == "intake" and took_effect(op):
            roster.apply(op)
            known.clear()
        elif op.kind == "intake":
            problem = f"a valid {op.value} of {op.key} was refused: {op.message}"
            verdict.expect(op.code in (None, 3, 51, 52), problem, op.line)
        elif op.kind == "search" and op.ok:
            query, rows = op.seen["query"], op.seen["rows"]
            if repr(query) not in known:
                known[repr(query)] = roster.find(*query)
            expected = known[repr(query)]
            missing, extra = set(expected) - set(rows), set(rows) - set(expected)
            problem = (
                f"{as_filter(query[1])} on {op.server} finds {len(rows)} for"
                f" {len(expected)}, lacks {sorted(missing)[:1]}, adds {sorted(extra)[:1]}"
            )
            verdict.expect(rows == expected, problem, op.line)
    return verdict


def whole_walks(history: History) -> Verdict:
    """A paged search has each person once who was there throughout, moved or not."""
    verdict = Verdict()
    changes = [op for op in history.record.ops if op.kind == "intake"]
    adds = [op for op in changes if op.value == "add" and op.key[0] == "p" and op.ok]
    for walk in (op for op in history.record.ops if op.kind == "walk" and op.ok):
        stayed = {op.key for op in adds if op.end < walk.start}
        stayed -= {o.key for o in changes if o.value == "delete" and o.start < walk.end}
        counts = Counter(walk.seen["keys"])
        wrong = sorted(stayed - counts.keys()) + [k for k in counts if counts[k] > 1]
        problem = f"pages of {walk.value} on {walk.server} miss or repeat {wrong[:3]}"
        verdict.expect(not wrong, problem, walk.line)
    return verdict


def syncs_miss_nothing(history: History) -> Verdict:
    """A search for what changed since a USN or a time has all that a listing shows."""
    verdict = Verdict()
    for op in (op for op in history.record.ops if op.kind == "changed" and op.ok):
        missed = sorted(set(op.seen["due"]) - set(op.seen["rows"]))
        problem = f"a search by {op.value} on {op.server} misses {missed[:1]}"
        verdict.expect(not missed, problem, op.line)
    return verdict


def feed_exact(history: History) -> Verdict:
    """After a refresh, a consumer's copy has each entry as its server showed it throughout."""
    verdict = Verdict()
    for op in (op for op in history.record.ops if op.kind == "refresh"):
        problem = (
            f"after a refresh from {op.server}, [ID, due, held]: {op.seen['wrong']}"
        )
        verdict.expect(not op.seen["wrong"], problem, op.line)
    return verdict


def one_change_a_number(history: History) -> Verdict:
    """The change log has each number that was given out, always with the same record."""
    verdict = Verdict()
    first: dict[str, Op] = {}
    for op in (op for op in history.record.ops if op.kind == "change-log" and op.ok):
        sums = op.seen["sums"]
        problem = f"{op.value} on {op.server} has a gap, or is out of order"
        verdict.expect(list(sums) == op.seen["due"], problem, op.line)
        for number, digest in sums.items():
            earlier = first.setdefault(number, op)
            problem = f"change {number} differs on {earlier.server} and {op.server}"
            same = earlier.seen["sums"][number] == digest
            verdict.expect(same, problem, earlier.line, op.line)
    return verdict


def tides_whole(history: History) -> Verdict:
    """After a backlog, a server shows each of its changes, and no value that they replaced."""
    verdict = Verdict()
    for op in history.record.ops:
        if op.kind == "tide":
            problem = f"valid changes of a tide got {op.seen['refusals']}"
            verdict.expect(not op.seen["refusals"], problem, op.line)
        elif op.kind == "sounding" and op.ok:
            lacks, adds = op.seen["lacks"][:1], op.seen["adds"][:1]
            problem = f"{op.value} on {op.server} lacks {lacks}, adds {adds}"
            verdict.expect(not lacks and not adds, problem, op.line)
    return verdict


def no_entry_twice(history: History) -> Verdict:
    verdict = Verdict()
    for op in history.record.ops:
        if op.kind in ("crowd", "sounding", "dump", "find") and op.ok:
            problem = f"a search on {op.server} returned an entry twice"
            verdict.expect("repeats" not in op.seen, problem, op.line)
    return verdict


def secrets_hidden(history: History) -> Verdict:
    """An administrator and then a user read one entry; only the first sees a password."""
    verdict = Verdict()
    for op in history.record.ops:
        if op.kind in ("peek", "admin-peek") and op.ok:
            shown = op.seen.get("shown", [])
            right = ("userPassword" in shown) == (op.kind == "admin-peek")
            problem = f"{op.kind} of {op.key} on {op.server} shows {shown}"
            verdict.expect(right and "cn" in shown, problem, op.line)
    return verdict
