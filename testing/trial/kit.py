"""The folder that the operator copies to every machine: the plan, the program and the trial's keys."""

import hashlib
import secrets
import sys
import tempfile
from pathlib import Path

from rig.host import must
from trial.plan import Plan


class Kit:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.plan_file = root / "plan.json"
        self.archive = root / "program.tar"
        self.servers_archive = root / "servers.tar"
        self.password_file = root / "admin-password"
        self.authority = root / "authority" / "ca.crt"
        self.certificate = root / "tls" / "ldap.crt"
        self.key = root / "tls" / "ldap.key"

    def pack(self, plan: Plan, checkout: Path, of_servers: Path | None) -> None:
        """A kit that is packed again keeps its password and authority, and so its cluster."""
        if self.plan_file.exists():
            for server in Plan.read(self.plan_file).with_clones:
                if server not in plan.with_clones:
                    sys.exit(f"this plan moves or drops {server.name}; use a new kit")
        self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
        certify = [checkout / "ratchet", "certificate"]
        certify += ["--authority", self.authority.parent]
        if not self.password_file.exists():
            must(*certify, "--new-authority")
            self.password_file.touch(0o600)
            self.password_file.write_text(secrets.token_hex(16))
        hosts = {f"--host={plan.host(machine)}" for machine in plan.machines}
        must(*certify, *sorted(hosts), "--out", self.key.parent)
        # An archive keeps the jar's time, without which the start-up caches are ignored.
        must("tar", "-C", checkout / "build", "-cf", self.archive, "bin", "lib")
        self.servers_archive.unlink(missing_ok=True)
        if of_servers:
            build = of_servers / "build"
            must("tar", "-C", build, "-cf", self.servers_archive, "bin", "lib")
        plan.write(self.plan_file)

    def unpack(self, work: Path, for_servers: bool = False) -> Path:
        """Returns the `ratchet` command. Servers of an earlier build keep their own files."""
        other = for_servers and self.servers_archive.exists()
        file = self.servers_archive if other else self.archive
        with file.open("rb") as archive:
            digest = hashlib.file_digest(archive, "sha256").hexdigest()
        home = work / f"program-{digest[:12]}"
        if not home.exists():
            staged = Path(tempfile.mkdtemp(dir=work))
            must("tar", "-C", staged, "-xf", file)
            staged.rename(home)
        return home / "bin" / "ratchet"
