"""Which machine runs what. Every machine works this out from the same file."""

import json
import sys
from dataclasses import asdict, dataclass
from fnmatch import fnmatchcase
from functools import cached_property
from pathlib import Path

LDAP_PORTS, PEER_PORTS, ADMIN_PORTS, MEETING_PORTS = 9000, 11000, 13000, 15000
MOST_SERVERS = 1000
EVERYONE = "all"


@dataclass(frozen=True)
class Site:
    name: str
    servers: int
    machines: list[int]
    client_machines: list[int]


@dataclass(frozen=True)
class Server:
    name: str
    site: str
    machine: int
    host: str
    number: int
    # For a clone, the server whose snapshot it starts from.
    source: "Server | None" = None

    @property
    def url(self) -> str:
        return f"ldap://{self.host}:{LDAP_PORTS + self.number}"

    @property
    def address(self) -> str:
        return f"{self.host}:{PEER_PORTS + self.number}"

    @property
    def console(self) -> str:
        return f"https://{self.host}:{ADMIN_PORTS + self.number}"


@dataclass(frozen=True)
class Plan:
    host_pattern: str
    sites: list[Site]
    entries: int
    settings: list[str]
    java_options: str
    server_cores: int | None
    # The machine that collects the records, counts the traffic and times heals.
    reporter: int
    # For each server that is cloned, the machine of each of its clones.
    clone_machines: dict[str, list[int]]

    @staticmethod
    def read(file: Path) -> "Plan":
        fields = json.loads(file.read_text())
        return Plan(**fields | {"sites": [Site(**site) for site in fields["sites"]]})

    def write(self, file: Path) -> None:
        file.write_text(json.dumps(asdict(self)))

    def host(self, machine: int) -> str:
        return self.host_pattern.format(machine)

    @cached_property
    def machines(self) -> set[int]:
        used = (site.machines + site.client_machines for site in self.sites)
        return {self.reporter}.union(*used, *self.clone_machines.values())

    @cached_property
    def servers(self) -> list[Server]:
        """Without clones. The first founds the cluster. Each keeps its number as sites grow."""
        found: list[Server] = []
        for place, site in enumerate(self.sites):
            for i in range(site.servers):
                machine = site.machines[i % len(site.machines)]
                name, host = f"{site.name}-{i}", self.host(machine)
                number = i * len(self.sites) + place
                found.append(Server(name, site.name, machine, host, number))
        return found

    @cached_property
    def clones(self) -> list[Server]:
        found: list[Server] = []
        for pattern, machines in self.clone_machines.items():
            source = matching(self.servers, pattern)[0]
            for i, machine in enumerate(machines):
                name, host = f"{source.name}-{i}-clone", self.host(machine)
                number = MOST_SERVERS + len(found)
                found.append(Server(name, source.site, machine, host, number, source))
        return found

    @cached_property
    def with_clones(self) -> list[Server]:
        return self.servers + self.clones

    def clones_of(self, sources: list[Server]) -> list[Server]:
        return [clone for clone in self.clones if clone.source in sources]

    def of_site(self, name: str) -> list[Server]:
        return [server for server in self.servers if server.site == name]

    def peers(self, server: Server) -> list[Server]:
        """A site's first three have a source of their own in the first site, and seed the rest."""
        first, nearby = self.of_site(self.sites[0].name), self.of_site(server.site)[:3]
        place = [site.name for site in self.sites].index(server.site)
        return [first[place % len(first)], *nearby] if server in nearby else nearby

    def select(self, patterns: str) -> list[Server]:
        """Each pattern matches sites or servers, or clones if it ends in -clone."""
        if patterns == EVERYONE:
            return self.with_clones
        found: list[Server] = []
        for pattern in patterns.split(","):
            among = self.clones if pattern.endswith("-clone") else self.servers
            found += matching(among, pattern)
        return list(dict.fromkeys(found))


def matching(servers: list[Server], pattern: str) -> list[Server]:
    found = [s for s in servers if fnmatchcase(s.name, pattern) or s.site == pattern]
    return found or sys.exit(f"no site or server matches '{pattern}'")
