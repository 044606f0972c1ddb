"""The time until a reverted server, and clones of its snapshot, have all saved an add."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

from rig.link import branch_host
from rig.load import Load, sleep_until
from rig.meter import Meter
from rig.revert import put_back, revert
from rig.servers import Server, Servers


def clone_once(copies: list[Server], servers: Servers, load: Load) -> float:
    options, starting = servers.options, [servers.victim, *copies]
    for server in starting:
        put_back(servers, server)
    seconds = options.settle + options.load_seconds
    sleep_until(load.begin(servers.sources, options.writes, seconds) + options.settle)
    meter = Meter(servers)
    for server in starting:
        servers.start(server, capped=True)
    with ThreadPoolExecutor(len(starting)) as pool:
        saved = [marks["add saved"] for marks in pool.map(servers.save_add, starting)]
    result = meter.stop({server.name: at for server, at in zip(starting, saved)})
    for server in starting:
        load.check_first_answers(server, meter.began)
    load.end()
    meter.write(result | load.latencies(meter.began, max(saved)))
    return result["seconds"]


def clones(servers: Servers) -> list[float]:
    work = servers.options.work
    copies = [
        replace(servers.victim, home=work / f"c{number}", host=branch_host(number))
        for number in range(1, servers.options.clones + 1)
    ]
    for copy in copies:
        servers.link.branch(copy.host)
    try:
        return revert(servers, partial(clone_once, copies))
    finally:
        servers.stop(copies, signal.SIGKILL)
        for copy in copies:
            shutil.rmtree(copy.home, ignore_errors=True)
