"""Which machine runs what. Every machine works this out from the same file."""

import json
import sys
from dataclasses import asdict, dataclass, replace
from fnmatch import fnmatchcase
from functools import cached_property
from pathlib import Path

LDAP_PORTS, PEER_PORTS, ADMIN_PORTS, MEETING_PORTS = 9000, 11000, 13000, 15000
MOST_SERVERS = 1000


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

    @property
    def url(self) -> str:
        return f"ldap://{self.host}:{LDAP_PORTS + self.number}"

    @property
    def address(self) -> str:
        return f"{self.host}:{PEER_PORTS + self.number}"

    @property
    def console(self) -> str:
        return f"https://{self.host}:{ADMIN_PORTS + self.number}"

    @property
    def is_clone(self) -> bool:
        return self.number >= MOST_SERVERS

    @property
    def clone(self) -> "Server":
        number = MOST_SERVERS + self.number
        return replace(self, name=f"{self.name}-clone", number=number)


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
        return {self.reporter}.union(*used)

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
    def with_clones(self) -> list[Server]:
        return self.servers + [server.clone for server in self.servers]

    def of_site(self, name: str) -> list[Server]:
        return [server for server in self.servers if server.site == name]

    def peers(self, server: Server) -> list[Server]:
        """A site's first three have a source of their own in the first site, and seed the rest."""
        first, nearby = self.of_site(self.sites[0].name), self.of_site(server.site)[:3]
        place = [site.name for site in self.sites].index(server.site)
        return [first[place % len(first)], *nearby] if server in nearby else nearby

    def select(self, patterns: str) -> list[Server]:
        """Each pattern matches sites or servers. Only one that ends in -clone matches clones."""
        found: list[Server] = []
        for pattern in patterns.split(","):
            matched = [
                server
                for server in self.with_clones
                if server.is_clone == pattern.endswith("-clone")
                and (fnmatchcase(server.name, pattern) or server.site == pattern)
            ]
            found += matched or sys.exit(f"no site or server matches '{pattern}'")
        return list(dict.fromkeys(found))
