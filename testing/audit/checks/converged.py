"""After each fault, and at the end, all servers come to agree within 60 s."""

from checks.history import History, Verdict


def in_time(history: History) -> Verdict:
    verdict = Verdict()
    for event in history.record.events_of("barrier", "overdue"):
        problem = f"{event.server or 'the servers'} did not {event.detail} in time"
        verdict.expect(event.kind == "barrier", problem, event.line)
    return verdict


def identical(history: History) -> Verdict:
    verdict, replicas = Verdict(), history.record.replicas
    if len(replicas) < 2:
        verdict.expect(False, "the run did not get as far as reading the replicas")
    for one, other in zip(replicas, replicas[1:]):
        for dn in one.entries.keys() | other.entries.keys():
            same = one.entries.get(dn) == other.entries.get(dn)
            problem = f"{one.server} and {other.server} differ in {dn}"
            verdict.expect(same, problem, one.line, other.line)
    return verdict
