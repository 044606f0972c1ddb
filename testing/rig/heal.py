"""The time from the end of a WAN cut until a serving site shows the other site's backlog."""

import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial

import ldap

from harness.connection import Connection
from rig import founding, sickness
from rig.host import say
from rig.load import Load, sleep_until
from rig.meter import Meter
from rig.revert import digest_backlog
from rig.servers import BASE, LONGEST_WAIT, Server, Servers

# Each is described after its site's backlog, which that write follows to every server.
NEAR_MARK, FAR_MARK = "after-the-near-backlog", "after-the-far-backlog"
# A source describes this once the victim shows the first, behind all that was written meanwhile.
LATE_MARK = "after-the-heal"
# Clients are watched for so long after a mount, which leaves the cache cold.
AFTERMATH = 20


def until(
    servers: Servers, server: Server, works: Callable[[Connection], bool]
) -> float:
    end, connection = time.time() + LONGEST_WAIT, servers.sign_in(server, {})
    while not works(connection):
        if time.time() > end:
            sys.exit(f"{server.name} does not catch up; see {server.home}/log")
        time.sleep(0.05)
        if not connection.open:
            connection = servers.sign_in(server, {})
    connection.close()
    return time.time()


def set_mark(servers: Servers, server: Server, mark: str) -> None:
    """It is no add, since a server that restarts in a cut may get no IDs."""
    dn, change = f"cn={mark},{BASE}", [(ldap.MOD_REPLACE, "description", [b"set"])]
    until(
        servers,
        server,
        lambda it: it.do(lambda link: link.modify_s(dn, change)).code == 0,
    )


def await_mark(servers: Servers, server: Server, mark: str) -> float:
    search = f"cn={mark},{BASE}", ldap.SCOPE_BASE, "(description=set)"
    return until(
        servers,
        server,
        lambda it: bool(it.do(lambda link: link.search_s(*search)).value),
    )


def await_both_marks(servers: Servers, server: Server) -> tuple[float, float]:
    """Returns when the server shows the other site's backlog, and when it is current."""
    shown = await_mark(
        servers, server, NEAR_MARK if server in servers.far else FAR_MARK
    )
    if server == servers.victim:
        set_mark(servers, servers.sources[0], LATE_MARK)
    return shown, await_mark(servers, server, LATE_MARK)


def write_in_a_cut(servers: Servers) -> None:
    """The far backlog is the older, so the near one decides each key that both have."""
    own, near = servers.options.own_backlog, servers.options.backlog
    for server in servers.all:
        servers.start(server, capped=server in servers.far)
    for server in servers.all:
        servers.save_add(server)
        servers.save_add(server, FAR_MARK if server in servers.far else NEAR_MARK)
    servers.save_add(servers.victim, LATE_MARK)
    say("cutting the link")
    servers.link.cut()
    for server in servers.all:
        servers.save_add(server)
    if own:
        mate = servers.far[-1]
        servers.stop([mate])
        founding.append_backlog(servers, mate, own, "own-backlog.json", before=near)
        servers.start(mate, capped=True)
    servers.stop(servers.sources)
    founding.generate_backlog(servers)
    digest_backlog(servers)
    say("starting the sources")
    servers.up(servers.sources)
    set_mark(servers, servers.sources[0], NEAR_MARK)
    set_mark(servers, servers.far[-1], FAR_MARK)


def heal_once(servers: Servers) -> float:
    options = servers.options
    founding.found(servers)
    write_in_a_cut(servers)
    load, near_load = Load(servers, 0, 2), Load(servers, 1, 2)
    seconds = options.settle + options.load_seconds
    with_ids = [servers.victim] if options.own_backlog else servers.far
    if options.source_writes:
        near_load.begin(servers.sources, options.source_writes, seconds)
    sleep_until(load.begin(with_ids, options.writes, seconds) + options.settle)
    meter = Meter(servers)
    servers.link.heal()
    faults = sickness.of_two_mates(servers, meter) if options.sick else nullcontext()
    with ThreadPoolExecutor(len(servers.all)) as pool:
        seen = pool.map(partial(await_both_marks, servers), servers.all)
        with faults:
            shown, current = zip(*seen)
    marks = {f"{each.name} shows it": at for each, at in zip(servers.all, shown)}
    result = meter.stop(marks)
    result["current_s"] = round(max(current) - meter.began, 2)
    load.check_first_answers(servers.victim, meter.began)
    load.end()
    if options.source_writes:
        near_load.end()
    meter.write(result | load.latencies(meter.began, max(marks.values()) + AFTERMATH))
    load.check_every_entry(servers.victim)
    load.compare_servers()
    servers.close()
    return result["seconds"]


def heal(servers: Servers) -> list[float]:
    return [heal_once(servers) for _ in range(servers.options.runs)]
