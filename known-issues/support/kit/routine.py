"""Servers as the manual sets them up: `init` and `serve`, a file of settings, TLS, and a host each.

A host is a network namespace with a host name of its own, so its file can say `address = :7389` and use the usual ports.
The case itself is the admin machine. All of it lives in namespaces that end with the case. CASE_RATCHET names another `bin/ratchet`.
Beyond what README.md lists, this needs `openssl`, and for the audit log `rsyslog` and `rsyslog-gnutls`.
"""

import ctypes
import json
import os
import re
import shlex
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request
import uuid
from pathlib import Path

import ldap

from kit.base import SILENT, Stop, ldif, temp, together, until

DOMAIN, OWN_ADDRESS = "fernwood.example", "10.77.0.254"
PROGRAM = os.environ.get("CASE_RATCHET") or os.path.abspath("ratchet")


def sh(line):
    done = subprocess.run(
        line, shell=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    if done.returncode:
        raise Stop(f"{line}: {done.stdout}")
    return done.stdout


def must(result):
    """The text of a command that has to succeed."""
    if result[0]:
        raise Stop(result[1])
    return result[1]


class Host:
    """`dir` is the machine's disk. Its generation token lies outside that."""

    def __init__(self, fleet, name, number):
        self.fleet, self.name, self.number, self.ip, self.process = (
            fleet,
            name,
            number,
            f"10.77.0.{number}",
            None,
        )
        self.dir, self.token, self.log_file = (
            fleet.dir / name,
            fleet.dir / f"{name}.token",
            fleet.dir / f"{name}.log",
        )
        self.conf, self.credentials = (
            self.dir / "ratchet.conf",
            self.dir / "credentials",
        )
        self.holder = fleet.spawn(
            [
                "unshare",
                "--net",
                "--uts",
                "sh",
                "-c",
                f"hostname {name}; echo; exec sleep 1d",
            ],
            stdout=subprocess.PIPE,
        )
        self.holder.stdout.readline()
        self.enter = ["nsenter", "--net", "--uts", "-t", str(self.holder.pid)]
        sh(
            f"ip link add v{number} type veth peer name eth0 netns {self.holder.pid} && ip link set v{number} master lan up && "
            f"{shlex.join(self.enter)} sh -c 'ip link set lo up; ip addr add {self.ip}/24 dev eth0; ip link set eth0 up'"
        )
        with open(fleet.dir / "hosts", "a") as hosts:
            hosts.write(f"{self.ip} {name}.{DOMAIN} {name}\n")
        self.new_token()

    def new_token(self):
        self.token.write_text(str(uuid.uuid4()))

    def set(self, *lines):
        self.dir.mkdir(exist_ok=True)
        with open(self.conf, "a") as conf:
            conf.writelines(line + "\n" for line in lines)

    def install(self, site, peers):
        """Step 1 of docs/getting-started.md."""
        self.set(
            "data = data",
            "address = :7389",
            "credentials = credentials",
            "audit-log = audit.log",
            "cache-size = 32M",
            "peers = " + ", ".join(f"{peer}:7389" for peer in peers),
            f"site = {site}",
            "ldaps-listen = 0.0.0.0:636",
            "tls-certificate = credentials/ldap.crt",
            "tls-key = credentials/ldap.key",
        )

    def start(self):
        self.process = self.fleet.spawn(
            [
                *self.enter,
                PROGRAM,
                "serve",
                "--config",
                self.conf,
                "--token",
                f"file:{self.token}",
            ],
            stdout=open(self.log_file, "a"),
            stderr=subprocess.STDOUT,
        )

    def stop(self, how=signal.SIGKILL):
        if self.process and self.process.poll() is None:
            self.process.send_signal(how)
            self.process.wait()

    def snapshot(self, label):
        """Of the whole disk, while the machine is paused."""
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        sh(f"cp -a {self.dir} {self.fleet.dir}/{label}")
        self.process.send_signal(signal.SIGCONT)

    def boot_from(self, label):
        """A revert, or on a new host a clone."""
        self.stop()
        shutil.rmtree(self.dir, ignore_errors=True)
        sh(f"cp -a {self.fleet.dir}/{label} {self.dir}")
        self.new_token()
        self.start()

    def run(self, *arguments):
        """A command on this host."""
        return self.fleet.run(*arguments, "--config", self.conf, prefix=self.enter)

    def log(self):
        return self.log_file.read_text(errors="replace")

    def http(self, path):
        """(status or None, text), from a probe that verifies no certificate."""
        try:
            opener = urllib.request.build_opener(
                urllib.request.ProxyHandler({}),
                urllib.request.HTTPSHandler(context=ssl._create_unverified_context()),
            )
            with opener.open(f"https://{self.ip}:7390{path}", timeout=5) as response:
                return response.status, response.read().decode()
        except OSError as error:
            return getattr(error, "code", None), ""

    def ready(self):
        return self.http("/ready")[0] == 200

    def names(self):
        """The names in the certificate on its disk."""
        return re.findall(
            r"DNS:([^,\s]+)",
            sh(
                f"openssl x509 -in {self.credentials}/ldap.crt -noout -ext subjectAltName"
            ),
        )


class Fleet:
    """with Fleet(north=["ldap1", "ldap2", "ldap3"]) as fleet: fleet["ldap1"] is a Host, and fleet("status") a command on the admin machine."""

    def __init__(self, entries=(), **sites):
        self.entries, self.sites, self.hosts, self.children = entries, sites, {}, []

    def __enter__(self):
        self.dir = temp()
        self.safe = self.dir / "safe"
        if ctypes.CDLL(None).unshare(
            0x40000000 | 0x20000
        ):  # a network and mounts of its own
            raise Stop("this needs root")
        (self.dir / "hosts").write_text(
            f"127.0.0.1 localhost\n{OWN_ADDRESS} ldap.{DOMAIN} logs.{DOMAIN} {socket.gethostname()}\n"
        )
        sh(
            f"mount --make-rprivate / && mount --bind {self.dir}/hosts /etc/hosts && ip link set lo up && "
            f"ip link add lan type bridge && ip addr add {OWN_ADDRESS}/24 dev lan && ip link set lan up"
        )
        return self

    def __exit__(self, *_):
        for child in self.children:
            if (
                child.returncode is None
            ):  # not yet waited for, so the number is still its own
                os.killpg(child.pid, signal.SIGKILL)
                child.wait()

    def __getitem__(self, name):
        if name not in self.hosts:
            self.hosts[name] = Host(self, name, len(self.hosts) + 1)
        return self.hosts[name]

    def spawn(self, command, **options):
        """A process, in a group of its own. The group ends with the case, unless the process has been waited for."""
        self.children.append(
            subprocess.Popen(
                list(map(str, command)),
                **{"stdin": subprocess.DEVNULL, "cwd": self.dir, **options},
                start_new_session=True,
                env={
                    **os.environ,
                    "RATCHET_JAVA_OPTS": "-Xmx384m",
                    "XDG_CACHE_HOME": str(self.dir / "cache"),
                },
            )
        )
        return self.children[-1]

    def run(self, *arguments, prefix=()):
        """(exit code, all that it printed)."""
        child = self.spawn(
            [*prefix, PROGRAM, *arguments],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        text = child.communicate(timeout=300)[0]
        return child.returncode, text

    def options(self):
        return [
            "--credentials",
            self.safe / "credentials",
            "--url",
            ",".join(f"https://{name}:7390" for name in self.servers),
        ]

    def __call__(self, *arguments):
        return self.run(*arguments, *self.options())

    def certify(self, name, *names, authority="credentials-authority"):
        """The two lines of docs/secrets.md that issue a certificate and copy it to the server."""
        must(
            self.run(
                "certificate",
                "--authority",
                self.safe / authority,
                *[word for each in names for word in ("--host", each)],
                "--out",
                self.safe / name,
            )
        )
        self[name].credentials.mkdir(parents=True, exist_ok=True)
        sh(
            f"tar -C {self.safe / name} -c ldap.crt ldap.key | tar -C {self[name].credentials} -x"
        )

    def install(self, name, site, names=None):
        """As the playbook of docs/fleet.md: the secret, and a certificate for its full name, its host name and the balancer's."""
        self[name].install(site, self.servers)
        self.certify(name, *(names or [f"{name}.{DOMAIN}", name, f"ldap.{DOMAIN}"]))
        sh(
            f"cp {self.safe}/credentials/cluster-secret.pem {self.safe}/credentials/ca.crt {self[name].credentials}"
        )

    def found(self, before_start=lambda: None):
        self.servers = [name for names in self.sites.values() for name in names]
        first = [self[name] for name in self.servers][0]
        first.dir.mkdir()
        self.safe.mkdir()
        must(
            self.run(
                "init",
                "--data",
                first.dir / "data",
                "--credentials",
                self.safe / "credentials",
                "--ldif",
                ldif(self.entries),
                prefix=first.enter,
            )
        )
        self.ca, self.password = (
            self.safe / "credentials/ca.crt",
            (self.safe / "credentials/admin-password").read_text().strip(),
        )
        together(
            lambda pair: self.install(*pair),
            [(name, site) for site, names in self.sites.items() for name in names],
        )
        before_start()
        for name in reversed(self.servers):
            self[name].start()
        self.healthy()

    def healthy(self):
        if not until(lambda: self("status", "--check", "--wait", 20)[0] == 0, 120, 0.5):
            raise Stop("the cluster is not healthy: " + self("status")[1])

    def connect(self, host, dn, password, timeout=15):
        """A client that has signed in by LDAPS, and has verified the certificate. Raises ldap.LDAPError."""
        client = ldap.initialize(f"ldaps://{host}")
        for option, value in (
            (ldap.OPT_X_TLS_CACERTFILE, str(self.ca)),
            (ldap.OPT_X_TLS_REQUIRE_CERT, ldap.OPT_X_TLS_DEMAND),
            (ldap.OPT_X_TLS_NEWCTX, 0),
            (ldap.OPT_NETWORK_TIMEOUT, 3),
            (ldap.OPT_TIMEOUT, timeout),
        ):
            client.set_option(option, value)
        client.simple_bind_s(dn, password)
        return client

    def signs_in(self, host, dn, password="pw"):
        """The result code of a bind on a new connection, or SILENT."""
        try:
            self.connect(host, dn, password).unbind_s()
            return 0
        except ldap.LDAPError as error:
            return (
                error.args[0].get("result", SILENT)
                if error.args and isinstance(error.args[0], dict)
                else SILENT
            )

    def refusal_of_certificate(self, host):
        """Why a client that trusts ca.crt does not accept what this name shows on port 636, or ""."""
        try:
            with socket.create_connection(
                (host, 636), 5
            ) as line, ssl.create_default_context(cafile=self.ca).wrap_socket(
                line, server_hostname=host
            ):
                return ""
        except ssl.SSLCertVerificationError as error:
            return error.verify_message

    def cut(self, one, other):
        """Drops all packets between two lists of hosts."""
        for here, there in ((one, other), (other, one)):
            for name in here:
                sh(
                    f"{shlex.join(self[name].enter)} nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; "
                    f"add rule ip cut in ip saddr {{ {', '.join(self[far].ip for far in there)} }} drop'"
                )

    def recipe(self, page, first_line):
        """The block of the manual that begins with this line."""
        return re.search(
            rf"^{re.escape(first_line)}\n.*?(?=^```)",
            Path("docs", page).read_text(),
            re.M | re.S,
        ).group()

    def collector(self):
        """rsyslog as docs/operating.md sets it up, at logs.DOMAIN:6514. Returns (its process, its file)."""
        folder = self.dir / "logs"
        if not folder.exists():
            must(
                self.run(
                    "certificate",
                    "--authority",
                    self.safe / "credentials-authority",
                    "--host",
                    f"logs.{DOMAIN}",
                    "--out",
                    folder,
                )
            )
            text = self.recipe("operating.md", "# /etc/rsyslog.d/ratchet.conf")
            (folder / "conf").write_text(
                text.replace("/etc/ratchet-logs", str(folder)).replace(
                    "/var/log", str(folder)
                )
            )
            (folder / "ratchet-audit.log").touch()
        return (
            self.spawn(
                ["rsyslogd", "-n", "-iNONE", "-f", folder / "conf"],
                stdout=subprocess.DEVNULL,
                stderr=open(folder / "errors", "a"),
            ),
            folder / "ratchet-audit.log",
        )


NORTH = ["ldap1", "ldap2", "ldap3"]


def sign(fleet, name, days, begins="now"):
    """Gives this host a certificate for its own names that lasts so many days, as an organisation's own authority would."""
    folder, authority = temp(), fleet.safe / "credentials-authority"
    (folder / "names").write_text(f"subjectAltName=DNS:{name},DNS:{name}.{DOMAIN}\n")
    sh(
        f"cd {folder} && openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout ldap.key -subj /CN={name} -out request && "
        f"faketime '{begins}' openssl x509 -req -in request -CA {authority}/ca.crt -CAkey {authority}/ca-key.pem -days {days} -extfile names -out ldap.crt && "
        f"cp ldap.key ldap.crt {fleet[name].credentials}"
    )


def let_sign(fleet, name):
    """docs/secrets.md, "The cluster's authority"."""
    sh(f"cp -a {fleet.safe}/credentials-authority {fleet[name].dir}/authority")
    fleet[name].set("certificate-authority = authority")


def findings(fleet):
    """What `ratchet status` says needs attention, as (servers, text)."""
    return [
        (each["servers"], each["text"])
        for each in json.loads(must(fleet("status", "--json")))["attention"]
    ]
