"""What the cases on outside specifications share: one-time codes, an MIT realm, rsyslog, and Debian's 389 Directory Server and Samba as old servers."""

import os
import random
import re
import subprocess
import time
from pathlib import Path

from kit.base import (
    ADD,
    ADMIN,
    BASE,
    Client,
    PORT,
    READ,
    SET,
    Stop,
    person,
    policy,
    ratchet,
    temp,
    until,
)
from kit.connectors import Follow, ROOT

SMALL = {"heap": "384m", "settings": ["cache-size=32M"]}
SECRET = b"a-secret-of-20-bytes"
HMACS = {
    "sha1": "1.2.840.113549.2.7",
    "sha224": "1.2.840.113549.2.8",
    "sha256": "1.2.840.113549.2.9",
    "sha384": "1.2.840.113549.2.10",
}
OTP_OVERLAY = {
    "schema": "modulepath /usr/lib/ldap\nmoduleload otp",
    "more": "overlay otp\noverlay syncprov",
}


def token(name, period=30, digest="sha1", secret=SECRET, window=1):
    """A token in an entry of its own, which also holds its parameters."""
    dn = f"cn={name},{BASE}"
    return dn, {
        "objectClass": ["device", "oathTOTPToken", "oathTOTPParams"],
        "cn": name,
        "oathSecret": secret,
        "oathTOTPParams": dn,
        "oathOTPLength": "6",
        "oathHMACAlgorithm": HMACS[digest],
        "oathTOTPTimeStepPeriod": str(period),
        "oathTOTPTimeStepWindow": str(window),
    }


def holder(uid, its_token):
    return person(
        uid, objectClass=["inetOrgPerson", "oathTOTPUser"], oathTOTPToken=its_token[0]
    )


def set_policy(admin, **values):
    """Changes the general policy, or makes it."""
    if admin.answer(READ(policy()[0], "1.1")).code:
        admin.must(ADD(policy()))
    admin.must(SET(policy()[0], **values))


class Ds389:
    """with Ds389(file) as old: Debian's 389 Directory Server (389-ds-base), which `Follow` takes as it takes a `Slapd`."""

    TOOL = str(Path(__file__).resolve().parent.parent / "389ds")

    def __init__(self, file, port=PORT + 320):
        self.folder, self.port, self.url, self.file, self.dn = (
            temp(),
            port,
            f"ldap://127.0.0.1:{port}",
            file,
            ADMIN,
        )
        (self.folder / "password").write_text("secret\n")

    def tool(self, verb, *arguments):
        small = {"ENTRY_CACHE_MB": "64", "DB_CACHE_MB": "32", "THREADS": "4"}
        done = subprocess.run(
            [self.TOOL, verb, self.folder / "ds", *map(str, arguments)],
            env={**os.environ, **small},
            capture_output=True,
            text=True,
        )
        if done.returncode:
            raise Stop("389-ds: " + done.stderr)

    def __enter__(self):
        self.tool("setup", self.file, 1, self.port)
        self.tool("start")
        return self

    def __exit__(self, *_):
        self.tool("stop")

    def root(self):
        return Client(self.port, self.dn, "secret")

    def task(self, kind, **values):
        """Runs one of the server's online tasks to its end, as dsconf does."""
        root, dn = self.root(), f"cn={time.time_ns()},cn={kind},cn=tasks,cn=config"
        root.must(ADD((dn, {"objectClass": "extensibleObject", **values})))
        if (
            ended := until(lambda: root.get(dn, "nsTaskExitCode").get("nstaskexitcode"))
        ) != ["0"]:
            raise Stop(f"the task {kind} of 389-ds ended with {ended}")

    def export(self):
        self.task(
            "export",
            nsInstance="main",
            nsFilename=str(file := self.folder / f"{time.time_ns()}.ldif"),
        )
        return file


class Samba:
    """with Samba() as old: a domain of Debian's Samba (samba, samba-ad-provision, samba-dsdb-modules, samba-vfs-modules). It takes port 389."""

    PASSWORD = "Old-pw-12345!"

    def __init__(self, services="ldap"):
        self.services = services
        self.folder, self.port, self.url, self.dn = (
            temp(),
            389,
            "ldap://127.0.0.1:389",
            f"CN=Administrator,CN=Users,{BASE}",
        )
        self.conf, self.process = self.folder / "etc/smb.conf", None
        (self.folder / "password").write_text(self.PASSWORD + "\n")
        self.conf.parent.mkdir()
        self.run(
            "samba-tool",
            "domain",
            "provision",
            f"--targetdir={self.folder}",
            "--realm=FERNWOOD.EXAMPLE",
            "--domain=FERNWOOD",
            "--host-name=dc",
            "--dns-backend=NONE",
            "--adminpass=" + self.PASSWORD,
            "--option=vfs objects=dfs_samba4 acl_xattr xattr_tdb",
        )

    def run(self, *command):
        if (
            done := subprocess.run(
                command, stdin=subprocess.DEVNULL, capture_output=True, text=True
            )
        ).returncode:
            raise Stop("Samba: " + done.stdout + done.stderr)
        return done.stdout

    def tool(self, *arguments, days_ago=0):
        clock = ["faketime", "-f", f"-{days_ago}d"] * bool(days_ago)
        return self.run(
            *clock,
            "samba-tool",
            *arguments,
            "-s",
            self.conf,
            "-H",
            self.folder / "private/sam.ldb",
        )

    def __enter__(self):
        options = [
            "server services=" + self.services,
            "interfaces=127.0.0.1/8",
            "bind interfaces only=yes",
            "ldap server require strong auth=no",
            "tls enabled=no",
            "old password allowed period=0",
            f"pid directory={self.folder}",
            f"ncalrpc dir={self.folder}/rpc",
            f"log file={self.folder}/log",
        ]
        self.process = subprocess.Popen(
            [
                "/usr/sbin/samba",
                "--foreground",
                "--no-process-group",
                "--debug-stdout",
                "-M",
                "single",
                "-s",
                self.conf,
                *["--option=" + each for each in options],
            ],
            stdin=subprocess.DEVNULL,
            stdout=open(self.folder / "out", "w"),
            stderr=subprocess.STDOUT,
        )
        if not until(lambda: self.root().code == 0, 30):
            self.__exit__()
            raise Stop("Samba does not start: " + (self.folder / "out").read_text())
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def root(self):
        return Client(self.port, self.dn, self.PASSWORD)

    def export(self):
        (file := temp() / "old.ldif").write_text(
            self.run(
                "ldapsearch",
                "-x",
                "-LLL",
                "-H",
                self.url,
                "-D",
                self.dn,
                "-w",
                self.PASSWORD,
                "-b",
                BASE,
                "-E",
                "pr=500/noprompt",
                "*",
                "+",
            )
        )
        return file


def follow(lab, old):
    """`Follow`, as that server's administrator."""
    command = Follow(lab, old)
    command.command[command.command.index(ROOT)] = old.dn
    return command


AUTHORITY = "basicConstraints=critical,CA:TRUE\nkeyUsage=keyCertSign,cRLSign\n"


def certificate(folder, name, extensions, signer=None, days=30, days_ago=0):
    """Makes NAME.key, and returns NAME.crt."""
    (folder / f"{name}.ext").write_text(extensions + "\n")
    signing = (
        f"-CA {signer}.crt -CAkey {signer}.key -set_serial {random.getrandbits(60)}"
        if signer
        else f"-signkey {name}.key"
    )
    for line in (
        f"openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {name}.key -out {name}.csr -subj /CN={name}",
        f"faketime -f -{days_ago}d openssl x509 -req -in {name}.csr -days {days} -extfile {name}.ext -out {name}.crt {signing}",
    ):
        subprocess.run(line.split(), cwd=folder, check=True, capture_output=True)
    return folder / f"{name}.crt"


class Rsyslog:
    """with Rsyslog(lab) as collector: Debian's rsyslog (rsyslog-gnutls) by the recipe of docs/operating.md, which the lab's servers then send to."""

    def __init__(self, lab):
        self.lab, self.folder, self.port, self.process = lab, temp(), PORT + 350, None
        code, text = ratchet(
            "certificate",
            "--authority",
            lab.dir / "credentials-authority",
            "--host",
            "127.0.0.1",
            "--out",
            self.folder / "keys",
        )
        if code:
            raise Stop(text)
        recipe = re.search(
            r"# /etc/rsyslog.d/ratchet.conf\n(.*?)```",
            Path("docs/operating.md").read_text(),
            re.S,
        )[1]
        (self.folder / "conf").write_text(
            recipe.replace("/etc/ratchet-logs", f"{self.folder}/keys")
            .replace("/var/log", str(self.folder))
            .replace('port="6514"', f'address="127.0.0.1" port="{self.port}"')
        )

    def start(self):
        self.process = subprocess.Popen(
            ["/usr/sbin/rsyslogd", "-n", "-iNONE", "-f", self.folder / "conf"],
            stdin=subprocess.DEVNULL,
            stdout=open(self.folder / "out", "a"),
            stderr=subprocess.STDOUT,
        )

    def __enter__(self):
        self.start()
        self.lab.admin().close()
        code, text = self.lab.command(
            "settings", "set", "audit-syslog", f"127.0.0.1:{self.port}"
        )
        if code or not until(lambda: self.lines() and not self.lacking("s0"), 30):
            self.__exit__()
            raise Stop("rsyslog gets no audit log: " + text)
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def lines(self):
        file = self.folder / "ratchet-audit.log"
        return file.read_text().splitlines() if file.exists() else []

    def lacking(self, name):
        """The lines of that server's audit log that have not arrived as a message of their own."""
        arrived = {line[line.find("{") :] for line in self.lines()}
        return [
            line
            for line in (self.lab.dir / name / "audit.log").read_text().splitlines()
            if line not in arrived
        ]
