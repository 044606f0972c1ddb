"""IDs and entries pair off one to one, deleted entries included."""

from collections.abc import Iterator

from checks.history import History, Verdict
from client import identity


def _sightings(history: History) -> Iterator[tuple[str, str, str, int]]:
    for op in history.record.ops:
        for attribute, value in op.seen.get("ids", {}).items():
            yield op.key, attribute, value, op.line
    for replica in history.record.replicas:
        for dn, entry in replica.entries.items():
            key = entry.get("employeeNumber", [dn])[0]
            for attribute, value in identity(dn, entry)["ids"].items():
                yield key, attribute, value, replica.line


def never_shared(history: History) -> Verdict:
    verdict = Verdict()
    owners: dict[tuple[str, str], tuple[str, int]] = {}
    for key, attribute, value, line in _sightings(history):
        owner, first = owners.setdefault((attribute, value), (key, line))
        problem = f"{owner} and {key} share {attribute} {value}"
        verdict.expect(owner == key, problem, first, line)
    return verdict


def never_changed(history: History) -> Verdict:
    """Each entry has one set of IDs, and a search for its key finds it once."""
    verdict = Verdict()
    values: dict[tuple[str, str], tuple[str, int]] = {}
    for key, attribute, value, line in _sightings(history):
        old, first = values.setdefault((key, attribute), (value, line))
        problem = f"{key} has {attribute} {old} and {value}"
        verdict.expect(old == value, problem, first, line)
    for op in history.record.ops:
        if op.kind == "find" and op.seen:
            verdict.expect(op.seen["count"] == 1, f"{op.key} is there twice", op.line)
        if op.kind == "add" and op.ok and op.server:
            complete = len(op.seen["ids"]) == 3
            verdict.expect(complete, f"{op.key} was given too few IDs", op.line)
    return verdict
