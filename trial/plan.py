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
        return {n for site in self.sites for n in site.machines + site.client_machines}

    @property
    def reporter(self) -> int:
        """The machine that collects the records: the first one with clients."""
        return next(n for site in self.sites for n in site.client_machines)

    @cached_property
    def servers(self) -> list[Server]:
        """Without clones. The first one founds the cluster."""
        found: list[Server] = []
        for site in self.sites:
            for i in range(site.servers):
                machine = site.machines[i % len(site.machines)]
                name, host = f"{site.name}-{i}", self.host(machine)
                found.append(Server(name, site.name, machine, host, len(found)))
        return found

    @cached_property
    def with_clones(self) -> list[Server]:
        return self.servers + [server.clone for server in self.servers]

    def of_site(self, name: str) -> list[Server]:
        return [server for server in self.servers if server.site == name]

    def peers(self, server: Server) -> list[Server]:
        """Each site has its own source in the first, so that all are seeded side by side."""
        first = self.of_site(self.sites[0].name)
        place = [site.name for site in self.sites].index(server.site)
        return [first[place % len(first)], *self.of_site(server.site)[:3]]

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
