"""The capped link between the sources' network namespace and the victim's."""

import subprocess
import sys
from pathlib import Path

from rig.host import Processes, Words, must

NEAR, FAR = "192.0.2.1", "192.0.2.2"

# The rig's own requests take a second link, which is never capped or cut.
BYPASS = {NEAR: "198.51.100.1", FAR: "198.51.100.2"}


def branch_host(number: int) -> str:
    return f"203.0.113.{number}"


def bypass(host: str) -> str:
    return BYPASS.get(host) or host.replace("203.0.113.", "198.18.0.")


def new_namespace(processes: Processes, name: str) -> int:
    """Returns the process that holds it."""
    hold = ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"]
    holder = processes.start(name, hold, stdout=subprocess.PIPE)
    assert holder.stdout and holder.stdout.readline()
    return holder.pid


def join(holder: int, device: str) -> None:
    must(*f"ip link add {device} type veth peer name {device} netns {holder}".split())


def join_with_delay(processes: Processes, holder: int, round_trip_ms: int) -> None:
    words = [sys.executable, "-BPm", "rig.delay", "capped", "beyond", round_trip_ms]
    line = processes.start("delay", words, stdout=subprocess.PIPE)
    assert line.stdout and line.stdout.readline()
    must(*f"ip link set beyond netns {holder} name capped".split())


class Link:
    def __init__(self, processes: Processes, rate: str, round_trip_ms: int) -> None:
        holder = new_namespace(processes, "namespace")
        self.processes = processes
        self.cap = f"tbf rate {rate} burst 512k latency 10ms"
        self.beyond: Words = ["nsenter", "-t", holder, "-n"]
        self.sides: dict[str, Words] = {NEAR: [], FAR: self.beyond}
        join(holder, "bypass")
        if round_trip_ms:
            join_with_delay(processes, holder, round_trip_ms)
        else:
            join(holder, "capped")
        for host, side in self.sides.items():
            must(*side, "ip", "link", "set", "lo", "up")
            for device, address in (("capped", host), ("bypass", BYPASS[host])):
                must(*side, "ip", "addr", "add", f"{address}/24", "dev", device)
                must(*side, "ip", "link", "set", device, "up")
        self.heal()

    def cut(self) -> None:
        self.queue("pfifo limit 0")

    def heal(self) -> None:
        self.queue(self.cap)

    def branch(self, host: str) -> None:
        """Adds a namespace with a capped link of its own, which the far side routes to."""
        holder = new_namespace(self.processes, f"namespace {host}")
        inside = self.sides[host] = ["nsenter", "-t", holder, "-n"]
        device = f"branch{len(self.sides)}"
        for side, line in (
            (
                self.beyond,
                f"ip link add {device} type veth peer name capped netns {holder}",
            ),
            (self.beyond, f"ip link set {device} up"),
            (self.beyond, f"tc qdisc add dev {device} root {self.cap}"),
            (self.beyond, "sysctl net.ipv4.ip_forward=1"),
            (inside, "ip link set lo up"),
            (inside, "ip link set capped up"),
            (inside, f"ip addr add {host} peer {FAR} dev capped"),
            (inside, f"tc qdisc add dev capped root {self.cap}"),
            (inside, f"ip route add default via {FAR}"),
            (self.beyond, f"ip route add {host} dev {device}"),
            (self.sides[NEAR], f"ip route add {host} via {FAR}"),
            (inside, f"ip addr add {bypass(host)} dev lo"),
            (
                self.beyond,
                f"ip route add {bypass(host)} via {host} dev {device} onlink",
            ),
            (self.sides[NEAR], f"ip route add {bypass(host)} via {BYPASS[FAR]}"),
        ):
            must(*side, *line.split())

    def queue(self, discipline: str) -> None:
        for side in (self.sides[NEAR], self.beyond):
            must(*side, *f"tc qdisc replace dev capped root {discipline}".split())

    def bytes_sent(self) -> int:
        """From the sources' side."""
        counters = Path("/proc/self/net/dev").read_text().split("capped:")[1].split()
        return int(counters[8])
