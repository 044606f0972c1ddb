"""The time from the start of a reverted server until it saves an add."""

import os
import signal
import time
from contextlib import closing
from dataclasses import replace

from rig import files, founding
from rig.host import say
from rig.load import Load, sleep_until
from rig.meter import Meter
from rig.servers import Servers

IDLE_CORES = 0.08


def snapshot(servers: Servers) -> None:
    data = servers.victim.data
    files.copy(data, servers.options.work / "snapshot", data)


def snapshot_while_serving(servers: Servers) -> None:
    pid = servers.pid(servers.victim)
    os.kill(pid, signal.SIGSTOP)
    os.waitid(os.P_PID, pid, os.WSTOPPED)
    snapshot(servers)
    os.kill(pid, signal.SIGCONT)


def put_back(servers: Servers) -> None:
    victim, work = servers.victim, servers.options.work
    servers.stop([victim], signal.SIGKILL)
    files.copy(work / "snapshot", victim.data, work / "snapshot")
    victim.new_token()
    files.evict(victim.data, work / "jdk", work / "build")


def revert_once(servers: Servers, load: Load) -> float:
    options, victim = servers.options, servers.victim
    if not options.live:
        put_back(servers)
    seconds = options.settle + options.live + options.load_seconds
    sleep_until(load.begin(servers.sources, options.writes, seconds) + options.settle)
    if options.live:
        snapshot_while_serving(servers)
        time.sleep(options.live)
        put_back(servers)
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


def digest_backlog(servers: Servers) -> None:
    """On all cores, the sources do the merging and folding that they would have had hours for."""
    say("replaying the backlog")
    cpus = ",".join(servers.options.cpus)
    servers.up([replace(source, cpus=cpus) for source in servers.sources])
    say("waiting for the sources' upkeep")
    busy_at = time.time()
    while time.time() < busy_at + servers.options.quiet:
        before = sum(map(servers.cpu_seconds, servers.sources))
        time.sleep(5)
        used = sum(map(servers.cpu_seconds, servers.sources)) - before
        busy_at = time.time() if used > 5 * 2 * IDLE_CORES else busy_at
    servers.stop(servers.sources)


def revert(servers: Servers) -> list[float]:
    options = servers.options
    if not options.again:
        founding.found(servers)
        snapshot(servers)
        founding.generate_backlog(servers)
        if options.backlog:
            digest_backlog(servers)
    say("starting the sources")
    servers.up(servers.all if options.live else servers.sources)
    with closing(Load(servers)) as load:
        seconds = [revert_once(servers, load) for _ in range(options.runs)]
    load.check_every_entry(servers.victim)
    servers.stop(servers.all)
    return seconds
