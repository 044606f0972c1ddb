"""The time from the start of a reverted server until it saves an add."""

import os
import signal
import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import replace

from rig import files, founding
from rig.host import say
from rig.load import Load, sleep_until
from rig.meter import Meter
from rig.servers import Server, Servers

IDLE_CORES = 0.1


def snapshot(servers: Servers) -> None:
    data = servers.victim.data
    files.copy(data, servers.options.work / "snapshot", data)


def snapshot_while_serving(servers: Servers) -> None:
    pid = servers.pid(servers.victim)
    os.kill(pid, signal.SIGSTOP)
    os.waitid(os.P_PID, pid, os.WSTOPPED)
    snapshot(servers)
    os.kill(pid, signal.SIGCONT)


def put_back(servers: Servers, victim: Server) -> None:
    work = servers.options.work
    servers.stop([victim], signal.SIGKILL)
    files.copy(work / "snapshot", victim.data, work / "snapshot")
    victim.new_token()
    files.evict(victim.data, work / "jdk", work / "build")


def revert_once(servers: Servers, load: Load) -> float:
    options, victim = servers.options, servers.victim
    if not options.live:
        put_back(servers, victim)
    seconds = options.settle + options.live + options.load_seconds
    sleep_until(load.begin(servers.sources, options.writes, seconds) + options.settle)
    if options.live:
        snapshot_while_serving(servers)
        time.sleep(options.live)
        put_back(servers, victim)
    meter = Meter(servers)
    servers.start(victim, capped=True)
    result = meter.stop(servers.save_add(victim))
    load.check_first_answers(victim, meter.began)
    load.end()
    result |= load.latencies(meter.began, meter.began + result["seconds"])
    if options.after:
        cpu = servers.cpu_seconds(victim)
        load.begin([victim], 0, options.after)
        result["lookups_after"] = load.end()["lookups"]
        result["cpu_after_s"] = round(servers.cpu_seconds(victim) - cpu, 1)
    meter.write(result)
    return result["seconds"]


def await_quiet(servers: Servers, server: Server, seconds: int) -> None:
    busy_at = time.time()
    while time.time() < busy_at + seconds:
        before = servers.cpu_seconds(server)
        time.sleep(2)
        if servers.cpu_seconds(server) - before > 2 * IDLE_CORES:
            busy_at = time.time()


def digest_backlog(servers: Servers) -> None:
    """On all cores, a source does the merging and folding that it would have had hours for."""
    say("replaying the backlog")
    first, *others = servers.sources
    servers.start(replace(first, cpus=",".join(servers.options.cpus)))
    await_quiet(servers, first, 2)
    servers.up(others)
    servers.save_add(first)
    servers.stop(others, signal.SIGKILL)
    say("waiting for the source's upkeep")
    await_quiet(servers, first, servers.options.quiet)
    servers.stop([first])


def clone_source(servers: Servers) -> None:
    """The sources share their files. It takes the victim's vote to admit the clone."""
    first, second = servers.sources
    files.copy(first.data, second.data, first.data)
    second.new_token()
    servers.up(servers.all)
    servers.stop(servers.all)


def revert(
    servers: Servers, once: Callable[[Servers, Load], float] = revert_once
) -> list[float]:
    options = servers.options
    if not options.again:
        founding.found(servers)
        snapshot(servers)
        founding.generate_backlog(servers)
        if options.backlog:
            digest_backlog(servers)
            clone_source(servers)
    say("starting the sources")
    servers.up(servers.all if options.live else servers.sources)
    with closing(Load(servers)) as load:
        seconds = [once(servers, load) for _ in range(options.runs)]
    load.check_every_entry(servers.victim)
    servers.stop(servers.all)
    return seconds
