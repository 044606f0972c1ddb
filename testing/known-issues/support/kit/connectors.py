"""An OpenLDAP server, for the scripts on the change feed."""

import subprocess


from kit.base import BASE, Client, PORT, Refused, Stop, temp, until

SLAPD_CONF = """include /etc/ldap/schema/core.schema
include /etc/ldap/schema/cosine.schema
include /etc/ldap/schema/inetorgperson.schema
include /etc/ldap/schema/nis.schema
{schema}
modulepath /usr/lib/ldap
moduleload back_mdb
moduleload ppolicy
moduleload syncprov
moduleload refint
moduleload argon2
moduleload pw-sha2
sizelimit unlimited
database mdb
suffix "{base}"
rootdn "cn=root,{base}"
rootpw secret
directory "{folder}/db"
maxsize 1000000000
dbnosync
index entryUUID,objectClass eq
{more}
"""
ROOT = f"cn=root,{BASE}"


class Slapd:
    """with Slapd(file, "overlay syncprov") as old: Debian's OpenLDAP on a port of the case's range. Without a file it starts empty."""

    def __init__(
        self,
        file=None,
        more="",
        port=PORT + 320,
        schema="",
        prefix=(),
        log="0",
        quick=True,
    ):
        self.folder, self.port, self.schema, self.prefix, self.process, self.level = (
            temp(),
            port,
            schema,
            list(prefix),
            None,
            log,
        )
        self.conf, self.url = self.folder / "slapd.conf", f"ldap://127.0.0.1:{port}"
        (self.folder / "db").mkdir()
        (self.folder / "password").write_text("secret\n")
        self.configure(more)
        if file:
            if (
                done := subprocess.run(
                    ["/usr/sbin/slapadd", *["-q"] * quick, "-f", self.conf, "-l", file],
                    capture_output=True,
                    text=True,
                )
            ).returncode:
                raise Refused(done.stderr)

    def configure(self, more):
        self.conf.write_text(
            SLAPD_CONF.format(
                base=BASE, folder=self.folder, more=more, schema=self.schema
            )
        )

    def start(self):
        self.process = subprocess.Popen(
            [
                *self.prefix,
                "/usr/sbin/slapd",
                "-d",
                self.level,
                "-f",
                self.conf,
                "-h",
                self.url,
            ],
            stdout=open(self.folder / "log", "a"),
            stderr=subprocess.STDOUT,
        )
        if not until(lambda: Client(self.port, ROOT, "secret").code == 0, 20):
            raise Stop("slapd does not start: " + (self.folder / "log").read_text())
        return self

    def stop(self):
        if self.process and self.process.poll() is None:
            self.process.terminate()
            try:
                self.process.wait(10)
            except subprocess.TimeoutExpired:
                self.process.kill()
                self.process.wait()

    def __enter__(self):
        return self.start()

    def __exit__(self, *_):
        self.stop()

    def root(self):
        return Client(self.port, ROOT, "secret")

    def export(self):
        subprocess.run(
            ["/usr/sbin/slapcat", "-f", self.conf, "-l", file := temp() / "old.ldif"],
            check=True,
            capture_output=True,
        )
        return file
