"""What was saved or read stays, what was deleted stays gone, what was refused never shows."""

from collections.abc import Iterator

from checks import forward
from checks.history import NOTHING, WRITES, History, Verdict
from client import desk
from record import WAITING, Op


def nothing_lost(history: History) -> Verdict:
    """Each final replica has every item that was saved or read before it was listed."""
    verdict = Verdict()
    shown: dict[str, dict[str, int]] = {}
    for fact in history.facts:
        lines = shown.setdefault(fact.op.key, {})
        items = fact.present | {fact.added} if fact.added else fact.present
        lines.update(dict.fromkeys(items - lines.keys(), fact.op.line))
    for final in history.finals:
        for key, lines in shown.items():
            for item, line in lines.items():
                if line < final.replica.line and not history.may_be_removed(key, item):
                    problem = f"{item} of {key} is lost on {final.replica.server}"
                    verdict.expect(item in final.items.get(key, NOTHING), problem, line)
    return verdict


def deleted_stays_deleted(history: History) -> Verdict:
    """Unless an administrator undeleted it, and it was not deleted again."""
    verdict = Verdict()
    removed = {(f.op.key, f.removed): f.op.line for f in history.facts if f.removed}
    for walk in forward.walks(history).values():
        removed = walk.removed | removed
    for final in history.finals:
        for (key, item), line in removed.items():
            problem = f"{item} of {key} is back on {final.replica.server}"
            gone = item not in final.items.get(key, NOTHING)
            verdict.expect(gone or history.may_be_back(key), problem, line)
    return verdict


def undelete_holds(history: History) -> Verdict:
    """Once a saved undelete has spread, all find the entry until it is deleted again."""
    verdict = Verdict()
    finds = [op for op in history.record.ops if op.kind == "find" and op.ok]
    for key, undeletes in history.undeletes.items():
        for undelete in (op for op in undeletes if op.ok):
            deletes = history.removals.get((key, "entry"), [])
            again = [op.start for op in deletes if op.end > undelete.start]
            spread = history.next_barrier(undelete.end)
            for op in finds:
                if (
                    op.key == key
                    and spread < op.start
                    and all(op.end < at for at in again)
                ):
                    problem = f"{key} was undeleted, and is missing on {op.server}"
                    verdict.expect(op.seen, problem, undelete.line, op.line)
            for final in [] if again else history.finals:
                problem = f"{key} was undeleted, and is lost on {final.replica.server}"
                verdict.expect(key in final.items, problem, undelete.line)
    return verdict


def last_write_holds(history: History) -> Verdict:
    """A register's final value is below no value that was saved or read."""
    verdict, order = Verdict(), forward.order(history)
    shown: dict[str, dict[str, int]] = {}
    for fact in history.facts:
        for value in (fact.read, fact.wrote):
            if value is not None:
                shown.setdefault(fact.op.key, {}).setdefault(value, fact.op.line)
    for final in history.finals:
        server = final.replica.server
        for key, values in shown.items():
            last = final.registers.get(key)
            if last is None:
                is_entry = (key, "entry") in history.adds
                verdict.expect(is_entry, f"{key} has no known value on {server}")
                continue
            above = [
                line
                for value, line in values.items()
                if (last, value) in order[key] or history.surely_older(key, last, value)
            ]
            problem = f"{key} ends as {last} on {server}, which a later write replaced"
            verdict.expect(not above, problem, *above[:3])
    return verdict


def _first_shown(history: History) -> Iterator[tuple[str, str, Op | None, float, int]]:
    """Each key and value that was ever shown, its request, and when and where it was."""
    first: dict[tuple[bool, str, str], tuple[float, int]] = {}

    def shown(is_item: bool, key: str, value: str, at: float, line: int) -> None:
        if at < first.setdefault((is_item, key, value), (at, line))[0]:
            first[is_item, key, value] = (at, line)

    for fact in history.facts:
        for item in fact.present:
            shown(True, fact.op.key, item, fact.op.end, fact.op.line)
        if fact.read is not None:
            shown(False, fact.op.key, fact.read, fact.op.end, fact.op.line)
    for final in history.finals:
        for key, items in final.items.items():
            for item in items:
                shown(True, key, item, float("inf"), final.replica.line)
        for key, value in final.registers.items():
            shown(False, key, value, float("inf"), final.replica.line)
    for (is_item, key, value), (at, line) in first.items():
        op = history.adds.get((key, value)) if is_item else None
        op = op if is_item else history.writes[key].get(value)
        yield key, value, op, at, line


def refused_never_shows(history: History) -> Verdict:
    """All that is shown comes from a request that was sent by then, and not refused."""
    verdict = Verdict()
    for key, value, op, at, line in _first_shown(history):
        sound = op and not op.refused and op.start < at
        problem = f"{key} shows {value!r}, which was refused or not yet sent"
        verdict.expect(sound, problem, *([op.line] if op else []), line)
    return verdict


def abandoned_never_shows(history: History) -> Verdict:
    """A frozen server drops a write whose client has gone, or that waited out the freeze."""
    verdict = Verdict()
    shown = {(key, value): line for key, value, _, _, line in _first_shown(history)}
    writes = [*history.adds.values()]
    writes += [op for values in history.writes.values() for op in values.values()]
    for freeze in history.record.events_of("frozen"):
        for op in writes if freeze.start > history.upgraded_at else []:
            if op.server == freeze.server and freeze.start < op.start < freeze.end:
                if op.end < freeze.end or op.client.startswith(WAITING):
                    line = op.line if op.ok else shown.get((op.key, op.value))
                    problem = f"{op.server} thawed and wrote {op.value} to {op.key}"
                    verdict.expect(not line, problem, freeze.line, op.line, line or 0)
    return verdict


def whole_or_nothing(history: History) -> Verdict:
    """Each modify of a desk sets two attributes to one value."""
    verdict = Verdict()
    pairs = [(op.seen, op.line) for op in history.record.ops if "title" in op.seen]
    for replica in history.record.replicas:
        entries = replica.entries.values()
        pairs += [(desk(e), replica.line) for e in entries if "title" in e]
    for seen, line in pairs:
        verdict.expect(seen["title"] == seen["description"], "half a write", line)
    return verdict


def _none_saved(history: History, window: str, problem: str) -> Verdict:
    verdict = Verdict()
    writes = WRITES | {"shuffle", "take", "dated"}
    for event, op in history.during(window):
        if op.kind in writes:
            text = f"{op.server} saved a write {problem}"
            verdict.expect(not op.ok, text, event.line, op.line)
    return verdict


def none_alone(history: History) -> Verdict:
    """A server that reaches no other cannot have a second copy."""
    return _none_saved(history, "alone", "alone")


def none_when_full(history: History) -> Verdict:
    return _none_saved(history, "full", "on a full disk")
