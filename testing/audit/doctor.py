"""Shows that each check can fail, by forging a clean record in a way it must catch."""

import copy
import json
from collections.abc import Callable
from dataclasses import replace
from functools import cache

import checks
import population as people
from checks import alone, converged, counter, dates, forward, identity, instants
from checks import saved, searches, site, sound, unique
from checks.history import History, Verdict
from record import INVALID_CREDENTIALS, SAVED_ALONE, Event, Op, Record

Check = Callable[[History], Verdict]
Forge = Callable[[Record], None]
DESK, LOGIN, GROUP, BOX = "desk0", "login0", "shift0", "box0"
LONG_AFTER = 1000.0

FORGERIES: list[tuple[Check, Forge]] = []


def caught_by(*catchers: Check) -> Callable[[Forge], Forge]:
    def register(forge: Forge) -> Forge:
        FORGERIES.extend((check, forge) for check in catchers)
        return forge

    return register


def _sent(record: Record, kind: str, key: str | None = None) -> list[Op]:
    ops = (op for op in record.ops if op.kind == kind and op.ok and op.server)
    return [op for op in ops if key in (None, op.key)]


def _follow(record: Record, op: Op, **changes: object) -> Op:
    """Adds a request on the same connection as `op`, after all others and a barrier."""
    at = max(other.end for other in record.ops) + LONG_AFTER
    record.events.append(Event("barrier", "", at - 2, at - 1))
    record.ops.append(replace(op, start=at, end=at + 1, **changes))
    return record.ops[-1]


def _in_session(record: Record, kind: str, key: str | None = None) -> Op:
    """The last such request with the control, on a server that nothing excuses."""
    excused = {event.server for event in record.events_of("undetected")}
    ops = _sent(record, kind, key)
    return [op for op in ops if op.control and op.server not in excused][-1]


def _kept(record: Record) -> list[str]:
    """The names of accounts that clients added and nobody tried to delete."""
    deleted = {op.key for op in record.ops if op.kind == "delete"}
    keys = {op.key for op in _sent(record, "add") if "uidNumber" in op.seen["ids"]}
    entries = record.replicas[0].entries.items()
    keys -= deleted
    return [dn for dn, e in entries if e.get("employeeNumber", [""])[0] in keys]


VIEWS = (forward.connections, forward.sessions, forward.addresses, forward.cluster)


@caught_by(*VIEWS)
def stale_read(record: Record) -> None:
    seen = {"description": people.FIRST, "title": people.FIRST}
    _follow(record, _in_session(record, "set", DESK), kind="get", seen=seen)


@caught_by(*VIEWS)
def member_vanishes(record: Record) -> None:
    _follow(record, _in_session(record, "members", GROUP), seen={"members": []})


@caught_by(*VIEWS)
def deleted_user_signs_in(record: Record) -> None:
    _follow(record, _in_session(record, "delete"), kind="sign-in")


@caught_by(*VIEWS)
def new_password_refused(record: Record) -> None:
    last = _in_session(record, "password", LOGIN)
    record.ops[:] = [op for op in record.ops if op.ok or op.kind != "password"]
    reset = _follow(record, last, value="forged")
    _follow(record, reset, kind="bind", code=INVALID_CREDENTIALS)


@caught_by(forward.one_order)
def value_flips_back(record: Record) -> None:
    last = _in_session(record, "get", DESK)
    for value in "aba":
        _follow(record, last, seen={"description": value, "title": value})


@caught_by(saved.nothing_lost, converged.identical)
def account_missing(record: Record) -> None:
    del record.replicas[0].entries[_kept(record)[0]]


@caught_by(saved.last_write_holds, converged.identical)
def old_value_in_the_end(record: Record) -> None:
    old = {"description": [people.FIRST], "title": [people.FIRST]}
    record.replicas[0].entries[people.person(DESK)].update(old)


@caught_by(saved.last_write_holds)
def password_reset_lost(record: Record) -> None:
    _follow(record, _sent(record, "password", LOGIN)[-1], value="forged")


@caught_by(saved.deleted_stays_deleted)
def account_back(record: Record) -> None:
    op = _sent(record, "delete")[0]
    record.replicas[0].entries[op.dn] = people.account(op.key, op.key)


@caught_by(saved.refused_never_shows)
def refused_yet_written(record: Record) -> None:
    key = record.replicas[0].entries[_kept(record)[0]]["employeeNumber"][0]
    _sent(record, "add", key)[0].code = 52


@caught_by(saved.whole_or_nothing)
def half_a_write(record: Record) -> None:
    _sent(record, "get", DESK)[-1].seen["title"] = people.FIRST + "?"


@caught_by(converged.in_time)
def late(record: Record) -> None:
    record.events.append(Event("overdue", "s0", 0, 61, "serve"))


@caught_by(unique.never_shared, unique.never_changed)
def number_twice(record: Record) -> None:
    one, other = (record.replicas[0].entries[dn] for dn in _kept(record)[:2])
    other["uidNumber"] = one["uidNumber"]


@caught_by(identity.new_after_loss)
def old_identity(record: Record) -> None:
    op = _follow(record, _sent(record, "connect")[-1])
    record.events.append(Event("lost", op.server, op.start - 2, op.start - 1))


@caught_by(identity.new_after_loss)
def borrowed_identity(record: Record) -> None:
    _follow(record, _sent(record, "connect")[-1], server="clone")


@caught_by(identity.kept_otherwise)
def needless_identity(record: Record) -> None:
    op = _sent(record, "connect")[-1]
    record.events[:] = [e for e in record.events if e.kind != "undetected"]
    _follow(record, op, invocation="forged")


def _window(record: Record, event: str, kind: str) -> None:
    op = _sent(record, kind)[0]
    record.events.append(Event(event, op.server, op.start - 1, op.end + 1))


@caught_by(saved.none_alone)
def saved_alone(record: Record) -> None:
    _window(record, "alone", "set")


@caught_by(saved.none_when_full)
def saved_on_full_disk(record: Record) -> None:
    _window(record, "full", "set")


@caught_by(identity.closed_at_gate)
def open_at_gate(record: Record) -> None:
    _window(record, "gated", "connect")


@caught_by(identity.no_vote_at_gate)
def stale_vote(record: Record) -> None:
    _window(record, "no-pool", "add")


@caught_by(searches.exact_answers)
def entry_not_found(record: Record) -> None:
    op = [op for op in _sent(record, "search") if op.seen["rows"]][0]
    op.seen["rows"] = op.seen["rows"][1:]


@caught_by(searches.whole_walks)
def page_skips(record: Record) -> None:
    op = _sent(record, "walk")[-1]
    op.seen["keys"] = op.seen["keys"][: len(op.seen["keys"]) // 2]


@caught_by(searches.syncs_miss_nothing)
def change_not_listed(record: Record) -> None:
    op = _sent(record, "changed")[0]
    op.seen["rows"] = [dn for dn in op.seen["rows"] if dn != op.seen["due"][0]]


@caught_by(searches.one_change_a_number)
def number_given_twice(record: Record) -> None:
    for digest in "ab":
        seen = {"due": ["1"], "sums": {"1": digest}}
        _follow(record, _sent(record, "badge")[0], kind="change-log", seen=seen)


@caught_by(searches.one_change_a_number)
def number_left_out(record: Record) -> None:
    seen = {"due": ["1", "2"], "sums": {"2": "a"}}
    _follow(record, _sent(record, "badge")[0], kind="change-log", seen=seen)


@caught_by(searches.feed_exact)
def delete_not_fed(record: Record) -> None:
    _follow(
        record,
        _sent(record, "badge")[0],
        kind="refresh",
        seen={"wrong": [["x", None, "y"]]},
    )


@caught_by(searches.tides_whole)
def change_skipped(record: Record) -> None:
    _sent(record, "sounding")[0].seen["lacks"] = ["forged"]


@caught_by(searches.no_entry_twice)
def entry_twice(record: Record) -> None:
    _sent(record, "sounding")[0].seen["repeats"] = True


@caught_by(searches.secrets_hidden)
def password_shown(record: Record) -> None:
    _sent(record, "peek")[0].seen = _sent(record, "admin-peek")[0].seen


def _group_reads(record: Record) -> list[Op]:
    reads = [op for op in record.ops if op.kind == "crowd" and op.ok]
    return [op for op in reads if op.value == "(cn=all-*)"]


@caught_by(instants.large_groups)
def member_list_stale(record: Record) -> None:
    first, *_, last = _group_reads(record)
    last.seen["lists"] = first.seen["lists"]


@caught_by(instants.large_groups)
def member_left_out(record: Record) -> None:
    seen = _group_reads(record)[0].seen
    seen["lists"] = [seen["lists"][0] | {"restless": seen["lists"][0]["restless"][9:]}]


@caught_by(instants.large_groups)
def member_of_stale(record: Record) -> None:
    reads = [op for op in _sent(record, "crowd") if op.seen.get("found")]
    op = next(op for op in reads if op.client == "shuffler" and op.seen["names"])
    op.seen["names"] = op.seen["names"][1:]


@caught_by(instants.large_groups)
def member_list_goes_back(record: Record) -> None:
    first, *_, last = _group_reads(record)
    last.seen["floor"] = 0
    _follow(record, last, seen=first.seen)


@caught_by(instants.one_instant)
def copy_of_two_instants(record: Record) -> None:
    """Each half is right for some moment of the copy, but not for the same one."""
    op = _sent(record, "copy")[-1]
    op.seen["floor"], first = 0, _group_reads(record)[0].seen["lists"][0]
    op.seen["lists"] = [first if l["group"] == "all" else l for l in op.seen["lists"]]


@caught_by(instants.same_at_rest)
def restore_differs(record: Record) -> None:
    _sent(record, "at-rest")[-1].seen["wrong"] = [[people.ADMIN, {}, None]]


def _site_mate(record: Record, op: Op) -> str:
    sites = {event.server: event.detail for event in record.events_of("site")}
    mates = [s for s in sites if s != op.server and sites[s] == sites[op.server]]
    return (mates or [op.server])[0]


def _right_after(record: Record, op: Op, **changes: object) -> None:
    """Adds a request of another client, on another server of the site."""
    new = {"client": "forged", "connection": "forged/1", "control": False}
    times = {"start": op.end + 0.001, "end": op.end + 0.002}
    server = _site_mate(record, op)
    record.ops.append(replace(op, server=server, **new, **times, **changes))


@caught_by(site.in_force)
def old_value_next_door(record: Record) -> None:
    op = _follow(record, _sent(record, "set", DESK)[-1], value="old")
    _right_after(record, op, value="new", seen={})
    _right_after(record, record.ops[-1], kind="get", seen={"description": "old"})


@caught_by(site.in_force)
def old_password_next_door(record: Record) -> None:
    last = _sent(record, "password", LOGIN)[-1]
    _right_after(
        record, _follow(record, last, value="new"), kind="bind", value=last.value
    )


@caught_by(site.in_force)
def deleted_user_next_door(record: Record) -> None:
    _right_after(record, _follow(record, _sent(record, "delete")[-1]), kind="sign-in")


@caught_by(site.reads_go_forward)
def far_write_flickers(record: Record) -> None:
    """A write that no server of this site acknowledged is read, and then missed."""
    seen = {"members": ["forged"]}
    _follow(record, _sent(record, "members")[-1], key="forged", seen=seen)
    _right_after(record, record.ops[-1], seen={"members": []})


@caught_by(site.minority_refuses)
def answers_alone(record: Record) -> None:
    _window(record, "outvoted", "get")


@caught_by(site.half_goes_on)
def half_stalls(record: Record) -> None:
    record.events.append(Event("halved", "s0", 0, 5.1))


def _marked_after_a_cut(record: Record, seconds: float) -> None:
    op = _follow(record, _sent(record, "join")[-1], value="forged", message=SAVED_ALONE)
    servers = [event.server for event in record.events_of("site")]
    sides = [[op.server], [server for server in servers if server != op.server]]
    at = op.end - seconds
    record.events.append(Event("network", "", at, at, json.dumps(sides)))


@caught_by(alone.only_when_alone)
def marked_too_soon(record: Record) -> None:
    _marked_after_a_cut(record, 4)


def _marked_after_a_heal(record: Record, seconds: float, backlog: int) -> None:
    """The cut began 100 s before the mark."""
    _marked_after_a_cut(record, 100)
    at = record.ops[-1].start - seconds
    tide = Op("tide", "", "", at - 2, at - 1, 0, "tide", seen={"changes": backlog})
    record.ops.insert(-1, tide)
    record.events.append(Event("network", "", at, at, "[]"))
    record.events.append(Event("barrier", "", at + 1, at + 2))
    record.events.sort(key=lambda event: event.start)


@caught_by(alone.only_when_alone)
def marked_behind_a_short_backlog(record: Record) -> None:
    _marked_after_a_heal(record, 10, alone.LONG_BACKLOG - 1)


@caught_by(alone.only_when_alone)
def marked_for_longer_than_the_cut(record: Record) -> None:
    _marked_after_a_heal(record, 55, alone.LONG_BACKLOG + 1)


def marked_behind_a_long_backlog(record: Record) -> None:
    _marked_after_a_heal(record, 45, alone.LONG_BACKLOG + 1)


@caught_by(alone.marked_in_a_cut)
def unmarked_in_a_cut(record: Record) -> None:
    op = _follow(record, _sent(record, "set", DESK)[-1], message="")
    record.events.append(Event("cut-off", op.server, op.start - 1, op.end + 1))


@caught_by(saved.nothing_lost)
def unmarked_write_lost_with_its_site(record: Record) -> None:
    last = _sent(record, "join")[-1]
    op = _follow(record, last, key=BOX, value="forged", message="", line=0)
    record.events.append(Event("forfeit", op.server, op.start - 1, op.end + 1))


@caught_by(counter.one_number_each)
def number_taken_twice(record: Record) -> None:
    first, second, *_ = _sent(record, "take")
    second.seen = first.seen


@caught_by(counter.one_number_each)
def counter_goes_back(record: Record) -> None:
    _follow(record, _sent(record, "take")[-1], seen={"number": 0})


@caught_by(dates.accounts_end_on_time)
def ended_account_signs_in(record: Record) -> None:
    _follow(record, _sent(record, "term")[-1], key="ended")


@caught_by(dates.accounts_end_on_time)
def account_ends_early(record: Record) -> None:
    _sent(record, "term")[-1].code = INVALID_CREDENTIALS


@caught_by(dates.changes_dated_right)
def dated_by_a_slow_clock(record: Record) -> None:
    _sent(record, "dated")[-1].seen["at"] -= 60


@caught_by(site.says_so)
def cut_off_in_silence(record: Record) -> None:
    record.events.append(Event("untold", "s0", 0, 0, "that its site is cut off"))


@caught_by(saved.abandoned_never_shows)
def written_after_a_thaw(record: Record) -> None:
    op = _follow(record, _sent(record, "set", DESK)[-1], value="late", code=None)
    record.events.append(Event("frozen", op.server, op.start - 1, op.end + 1))
    _follow(record, op, kind="get", code=0, seen={"description": "late"})


@caught_by(saved.nothing_lost)
def added_mail_lost(record: Record) -> None:
    _follow(record, _sent(record, "join")[-1], key=BOX, value="forged", line=0)


@caught_by(saved.deleted_stays_deleted)
def back_by_a_refused_undelete(record: Record) -> None:
    _follow(record, _sent(record, "delete")[0], kind="undelete", code=50)
    account_back(record)


@caught_by(saved.deleted_stays_deleted)
def back_after_a_second_delete(record: Record) -> None:
    back_by_an_undelete(record)
    _follow(record, _sent(record, "delete")[0])


@caught_by(saved.undelete_holds)
def undelete_lost(record: Record) -> None:
    _follow(record, _sent(record, "delete")[0], kind="undelete")


def back_by_an_undelete(record: Record) -> None:
    """No forgery: the checks must accept this."""
    _follow(record, _sent(record, "delete")[0], kind="undelete")
    account_back(record)


@caught_by(sound.never_served)
def sign_in_fails(record: Record) -> None:
    _sent(record, "badge")[0].code = INVALID_CREDENTIALS


@caught_by(sound.never_served)
def room_garbled(record: Record) -> None:
    _follow(record, _sent(record, "badge")[0], kind="roll-call", seen={"wrong": ["x"]})


@caught_by(sound.never_served)
def read_fails(record: Record) -> None:
    _sent(record, "get")[0].code = sound.OTHER


@caught_by(sound.never_spread, sound.repaired)
def flipped_bit_everywhere(record: Record) -> None:
    record.events.append(Event("damaged", "s0", 0, 1, "s0 s1"))


def _excerpt(record: Record) -> Record:
    """A few keys' requests, which is enough to forge and quick to judge."""
    keys = {DESK, LOGIN, GROUP, BOX}
    keys |= {op.key for op in _sent(record, "delete")[-200:]}
    keys |= {op.key for op in _sent(record, "add")[-200:]}
    ops = [op for op in record.ops if op.key in keys]
    ops += _sent(record, "connect")[-200:]
    ops += [op for op in record.ops if op.kind == "take"]
    for kind in (
        "changed",
        "sounding",
        "peek",
        "admin-peek",
        "copy",
        "at-rest",
        "badge",
        "term",
        "dated",
    ):
        ops += _sent(record, kind)[-1:]
    ops += [op for op in record.ops if op.kind == "shuffle"]
    ops += _sent(record, "crowd")[:100] + _group_reads(record)[-1:]
    ops += _group_reads(record)[:1]
    searches_begin = _sent(record, "search")[:50]
    early = [op for op in record.ops if op.start < searches_begin[-1].end]
    ops += [op for op in early if op.kind in ("intake", "walk")] + searches_begin
    ops.sort(key=lambda op: op.start)
    replicas = []
    for replica in record.replicas[:2]:
        entries = {
            dn: entry
            for dn, entry in replica.entries.items()
            if entry.get("employeeNumber", [dn.split(",")[0].split("=")[1]])[0] in keys
        }
        replicas.append(replace(replica, entries=entries))
    return Record(ops, record.events, replicas)


def unnoticed(record: Record) -> list[str]:
    """Names each check that missed a forgery, has none, or fails without one."""
    excerpt = _excerpt(record)
    clean = History(excerpt)
    tried = {check for check, _ in FORGERIES}
    missed = [
        check.__name__
        for group in checks.PROMISES.values()
        for check in group
        if check not in tried or check(clean).findings
    ]

    @cache
    def forged(forge: Forge) -> History:
        ops = [replace(op, seen=dict(op.seen)) for op in excerpt.ops]
        fake = Record(ops, list(excerpt.events), copy.deepcopy(excerpt.replicas))
        forge(fake)
        return History(fake)

    for check, forge in FORGERIES:
        if not check(forged(forge)).findings:
            missed.append(f"{check.__name__} ({forge.__name__})")
    if saved.deleted_stays_deleted(forged(back_by_an_undelete)).findings:
        missed.append("deleted_stays_deleted takes an undelete for a fault")
    if alone.only_when_alone(forged(marked_behind_a_long_backlog)).findings:
        missed.append("only_when_alone takes a long backlog for a fault")
    return missed
