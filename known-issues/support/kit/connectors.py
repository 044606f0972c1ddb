"""What the cases on the change feed and on `ratchet follow` share: an OpenLDAP server, a consumer of the feed, and the command."""

import contextlib
import os
import re
import subprocess

import ldap
import ldap.ldapobject
import ldap.syncrepl

from kit.base import BASE, Client, PORT, Refused, SILENT, Stop, ratchet, temp, until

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


class Follow:
    """with Follow(lab, old) as follow: `ratchet follow`, until the block ends."""

    def __init__(self, lab, old, url=None):
        self.command = [
            "./ratchet",
            "follow",
            "--lab",
            str(lab.dir),
            "--from",
            url or old.url,
            "--bind-dn",
            ROOT,
            "--password-file",
            str(old.folder / "password"),
        ]
        self.file = temp() / "follow.log"

    def once(self):
        """(exit code, all that it printed)."""
        return ratchet(*self.command[1:], "--once", heap="512m")

    def __enter__(self):
        self.process = subprocess.Popen(
            self.command,
            stdin=subprocess.DEVNULL,
            stdout=open(self.file, "w"),
            stderr=subprocess.STDOUT,
            env={**os.environ, "RATCHET_JAVA_OPTS": "-Xmx512m"},
        )
        if (
            not until(
                lambda: "n step" in self.last() or self.process.poll() is not None
            )
            or self.process.poll() is not None
        ):
            self.__exit__()
            raise Stop("follow does not start: " + self.file.read_text())
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def last(self):
        """Its last report, without the time."""
        reports = re.split(
            r"^\d{4}-\S+ (?:\d\d:\S+ )?(?:UTC )?", self.file.read_text(), flags=re.M
        )
        return " ".join(reports[-1].split())

    def in_step(self):
        return "In step" in self.last() and self.process.poll() is None


class Copy:
    """A copy of a search's result, kept by python-ldap's consumer."""

    def __init__(
        self,
        base=BASE,
        query="(objectClass=*)",
        attributes=("*",),
        scope=ldap.SCOPE_SUBTREE,
    ):
        self.base, self.query, self.attributes, self.scope = (
            base,
            query,
            list(attributes),
            scope,
        )
        self.cookie, self.entries, self.sent, self.whole = None, {}, 0, False

    def open(self, port, dn, password, mode):
        copy, present = self, set()

        class Consumer(
            ldap.ldapobject.SimpleLDAPObject, ldap.syncrepl.SyncreplConsumer
        ):
            def syncrepl_get_cookie(self):
                return copy.cookie

            def syncrepl_set_cookie(self, cookie):
                copy.cookie = cookie

            def syncrepl_refreshdone(self):
                copy.refreshed = True

            def syncrepl_entry(self, dn, attributes, uuid):
                copy.entries[uuid] = dn, {
                    name.lower(): sorted(
                        v.decode(errors="backslashreplace") for v in values
                    )
                    for name, values in attributes.items()
                }
                copy.sent += 1

            def syncrepl_delete(self, uuids):
                for uuid in uuids:
                    copy.entries.pop(uuid, None)

            def syncrepl_present(self, uuids, refreshDeletes=False):
                if uuids is not None:
                    present.update(uuids)
                elif not refreshDeletes:
                    copy.whole = True
                    self.syncrepl_delete(set(copy.entries) - present)

        self.sent, self.whole, self.refreshed = 0, False, False
        self.consumer = Consumer(f"ldap://127.0.0.1:{port}")
        self.consumer.set_option(ldap.OPT_NETWORK_TIMEOUT, 5)
        self.consumer.timeout = 10
        self.consumer.simple_bind_s(dn, password)
        self.search = self.consumer.syncrepl_search(
            self.base,
            self.scope,
            mode=mode,
            filterstr=self.query,
            attrlist=self.attributes,
        )

    def poll(self, seconds):
        """Takes in what comes until the search is quiet for so long. Returns None if it goes on, or else its result code."""
        try:
            while self.consumer.syncrepl_poll(msgid=self.search, timeout=seconds):
                pass
            return 0
        except ldap.TIMEOUT:
            return None
        except ldap.LDAPError as error:
            return error.args[0].get("result", SILENT)

    def close(self):
        with contextlib.suppress(ldap.LDAPError, AttributeError):
            self.consumer.unbind_ext()

    def visit(self, port, dn, password):
        """One refreshOnly search. Returns its result code."""
        try:
            self.open(port, dn, password, "refreshOnly")
            code = self.poll(20)
            return SILENT if code is None else code
        except ldap.LDAPError as error:
            return error.args[0].get("result", SILENT) if error.args else SILENT
        finally:
            self.close()
