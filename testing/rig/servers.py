"""Starts and stops the servers. A lab would put them all in one network namespace."""

import os
import signal
import subprocess
import sys
import time
import uuid
from dataclasses import dataclass
from pathlib import Path

import ldap

from harness.connection import Connection
from harness.lab import ADMIN_PORT_OFFSET, PEER_PORT_OFFSET
from rig.caps import Caps
from rig.host import Processes, Words
from rig.link import FAR, NEAR, Link, branch_host, bypass
from rig.options import Options

BASE = "dc=fernwood,dc=example"
LONGEST_WAIT = 1800
ALREADY_EXISTS = 68


@dataclass(frozen=True)
class Server:
    home: Path
    host: str
    port: int
    cpus: str

    @property
    def name(self) -> str:
        return self.home.name

    @property
    def data(self) -> Path:
        return self.home / "data"

    @property
    def url(self) -> str:
        return f"ldap://{bypass(self.host)}:{self.port}"

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port + PEER_PORT_OFFSET}"

    def new_token(self) -> None:
        (self.home / "generation").write_text(str(uuid.uuid4()))


class Servers:
    def __init__(self, options: Options, processes: Processes, link: Link) -> None:
        self.options, self.processes, self.link = options, processes, link
        work, cpus = options.work, options.cpus
        # Five servers or more have five voters, of which the sources must be most.
        count = 3 if options.trial == "heal" and options.mates > 1 else 2
        self.sources = [
            Server(work / f"s{i}", NEAR, 20000 + i, cpus[1 + i % 2])
            for i in range(count)
        ]
        self.victim = Server(work / "v", FAR, 20002, cpus[0])
        self.far = [self.victim]
        if options.trial == "heal":
            for number in range(1, options.mates + 1):
                host = branch_host(number)
                link.branch(host)
                self.far.append(Server(work / f"w{number}", host, 20003, cpus[-1]))
        self.all = self.sources + self.far
        self.credentials = work / "credentials"
        self.certificate, self.key = work / "ldap.crt", work / "ldap.key"
        self.password_file = work / "admin-password"
        self.caps: dict[Server, Caps] = {}

    def tool(self, *words: object, cpus: str = "") -> Words:
        """The `ratchet` command, by default on all of the rig's cores."""
        program = self.options.checkout / "build/bin/ratchet"
        return ["taskset", "-c", cpus or ",".join(self.options.cpus), program, *words]

    def beside(self, server: Server) -> Words:
        return self.link.sides[server.host]

    def environment(self, java_options: str) -> dict[str, str]:
        java = {"JAVA_HOME": str(self.options.jdk), "RATCHET_JAVA_OPTS": java_options}
        return {**os.environ, **java}

    def pid(self, server: Server) -> int:
        return self.processes.running[server.name].pid

    def cpu_seconds(self, server: Server) -> float:
        if server.name not in self.processes.running:
            return 0
        stat = Path(f"/proc/{self.pid(server)}/stat").read_text()
        ticks = stat.rpartition(") ")[2].split()[11:13]
        return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")

    def configure(self, server: Server) -> None:
        far = server.host != NEAR
        settings = {
            "name": server.name,
            "site": "far" if far and len(self.far) > 1 else "near",
            "data": "data",
            "token": "file:generation",
            "credentials": self.credentials,
            "address": server.address,
            "peers": ",".join(peer.address for peer in self.all),
            "ldap-listen": f"0.0.0.0:{server.port}",
            "admin-listen": f"0.0.0.0:{server.port + ADMIN_PORT_OFFSET}",
            "tls-certificate": self.certificate,
            "tls-key": self.key,
            "cache-size": "3G" if far else "2G",
            "audit-log": "none",
        }
        lines = (f"{key} = {value}\n" for key, value in settings.items())
        (server.home / "ratchet.conf").write_text("".join(lines))

    def start(self, server: Server, capped: bool = False) -> None:
        """The far side has its own JDK and program, so no source warms them."""
        self.configure(server)
        top, environment = self.options.checkout, self.environment("-Xmx3g")
        if server.host != NEAR:
            top = self.options.work
            environment = self.environment(self.options.java_opts)
            environment["JAVA_HOME"] = str(top / "jdk")
        words = [*self.beside(server), "taskset", "-c", server.cpus]
        if capped:
            self.caps[server] = Caps(self.options)
            words += self.caps[server].prefix()
        words += [top / "build/bin/ratchet", "serve", "--config", "ratchet.conf"]
        with (server.home / "log").open("w") as log:
            output = {"stdout": log, "stderr": subprocess.STDOUT}
            self.processes.start(
                server.name, words, cwd=server.home, env=environment, **output
            )

    def up(self, servers: list[Server]) -> None:
        for server in servers:
            self.start(server)
        for server in servers:
            self.save_add(server)

    def stop(self, servers: list[Server], how: signal.Signals = signal.SIGTERM) -> None:
        self.processes.stop(*(server.name for server in servers), how=how)
        for server in servers:
            if server in self.caps:
                self.caps.pop(server).close()

    def close(self) -> None:
        self.stop(self.all, signal.SIGKILL)

    def save_add(self, server: Server, cn: str = "") -> dict[str, float]:
        """Tries until StartTLS, a bind and an add succeed. Returns when each first did."""
        marks: dict[str, float] = {}
        end, process = time.time() + LONGEST_WAIT, self.processes.running[server.name]
        while "add saved" not in marks:
            if time.time() > end or process.poll() is not None:
                sys.exit(f"{server.name} saved no add; see {server.home}/log")
            self.try_add(server, cn or f"rig-{uuid.uuid4().hex}", marks)
            time.sleep(0.005)
        return marks

    def try_add(self, server: Server, cn: str, marks: dict[str, float]) -> None:
        attributes = [("objectClass", [b"device"]), ("cn", [cn.encode()])]
        connection = self.sign_in(server, marks)
        reply = connection.do(lambda link: link.add_s(f"cn={cn},{BASE}", attributes))
        if reply.code in (0, ALREADY_EXISTS):
            marks["add saved"] = time.time()
        connection.close()

    def sign_in(self, server: Server, marks: dict[str, float]) -> Connection:
        """As the administrator. The connection is closed if that failed."""
        # The certificate does not name the bypass's addresses.
        ldap.set_option(ldap.OPT_X_TLS_REQUIRE_CERT, ldap.OPT_X_TLS_NEVER)
        password = self.password_file.read_text().strip()
        connection = Connection(server.url, 30)
        with connection.request() as reply:
            connection.link.start_tls_s()
            marks.setdefault("StartTLS", time.time())
            connection.link.simple_bind_s(f"cn=admin,{BASE}", password)
            marks.setdefault("bind", time.time())
        if reply.code != 0:
            connection.close()
        return connection
