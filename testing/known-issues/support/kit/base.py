"""What every case shares: the verdict, an LDAP client and a lab that is always torn down."""

import base64
import collections
import concurrent.futures
import contextlib
import hashlib
import json
import multiprocessing
import os
import re
import resource
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

import ldap
from ldap.controls import SimplePagedResultsControl as Page

os.environ["LDAPNOINIT"] = "1"  # no defaults from ldap.conf
PORT = int(os.environ.get("CASE_PORT", 10000))
FAULT = not os.environ.get(
    "CASE_CONTROL"
)  # a control run leaves the fault out, to show that the case can pass
BASE = "dc=fernwood,dc=example"
ADMIN, PEOPLE, GROUPS = f"cn=admin,{BASE}", f"ou=people,{BASE}", f"ou=groups,{BASE}"
SILENT = -1  # beside LDAP's result codes: no connection, or no answer
RETRY = (51, 52)
problems, scratch = [], None


class Stop(Exception):
    """The case cannot go on, so it fails."""


class Refused(Stop):
    """The import refused the file. The text is what it printed."""


def check(ok, problem):
    if not ok:
        problems.append(problem)
        print("FAILED", problem)
    return bool(ok)


def case(body):
    """Runs body(), which returns its figure; prints that last, and exits 0 only if every check held."""
    global scratch
    signals = signal.SIGTERM, signal.SIGINT, signal.SIGHUP

    def interrupted(*_):
        for number in signals:
            signal.signal(number, signal.SIG_IGN)  # let the teardown finish
        raise KeyboardInterrupt

    for number in signals:
        signal.signal(number, interrupted)
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2
    )
    sys.stdout.reconfigure(line_buffering=True)
    scratch = os.environ["TMPDIR"] = tempfile.mkdtemp(prefix="case-")
    try:
        if not os.path.exists("ratchet"):
            raise Stop("run this from the checkout")
        figure = body()
        verdict = "FAIL" if problems else "ok"
    except (Stop, subprocess.TimeoutExpired, KeyboardInterrupt) as why:
        verdict, figure = "STOPPED", " ".join(str(why).split())[-300:] or "interrupted"
    except Exception as error:
        traceback.print_exc()
        verdict, figure = "SCRIPT-ERROR", repr(error)[:300]
    finally:
        shutil.rmtree(scratch, ignore_errors=True)
    print(verdict + ("" if FAULT else " (control)"), figure, flush=True)
    os._exit(verdict != "ok")  # without waiting for client threads


def temp():
    """A new folder that goes when the case ends."""
    return Path(tempfile.mkdtemp(dir=scratch))


def until(condition, seconds=60, pause=0.1):
    """Polls until condition() is true or the time is up, and returns its last value."""
    end = time.time() + seconds
    while not (value := condition()) and time.time() < end:
        time.sleep(pause)
    return value


def timed(work):
    """(what work() returns, the seconds that it took)."""
    began = time.time()
    return work(), time.time() - began


def later(work, *arguments):
    """Starts work(*arguments) on a thread, and returns its future."""
    return concurrent.futures.ThreadPoolExecutor(1).submit(work, *arguments)


def together(work, items):
    return [future.result() for future in [later(work, item) for item in items]]


@contextlib.contextmanager
def forked(work, items):
    """Runs work(item) for each item in a process of its own. Yields a function that waits for their results."""
    results = multiprocessing.Queue()
    children = [
        multiprocessing.Process(
            target=lambda item: results.put(work(item)), args=(item,)
        )
        for item in items
    ]
    try:
        for child in children:
            child.start()
        yield lambda: [results.get(timeout=120) for _ in children]
    finally:
        for child in filter(lambda child: child.pid, children):
            child.kill()
            child.join()


def ratchet(*arguments, heap="1g"):
    """(exit code, all that it printed)."""
    done = subprocess.run(
        ["./ratchet", *map(str, arguments)],
        env={**os.environ, "RATCHET_JAVA_OPTS": "-Xmx" + heap},
        timeout=300,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    )
    return done.returncode, done.stdout


def user(uid):
    return f"uid={uid},{PEOPLE}"


def group(cn):
    return f"cn={cn},{GROUPS}"


def ssha(password):
    return (
        "{SSHA}"
        + base64.b64encode(
            hashlib.sha1(password.encode() + b"saltsalt").digest() + b"saltsalt"
        ).decode()
    )


def encoded(values):
    return [
        v if isinstance(v, bytes) else v.encode()
        for v in (values if isinstance(values, list) else [values])
    ]


def person(uid, **more):
    return user(uid), {
        "objectClass": "inetOrgPerson",
        "uid": uid,
        "cn": uid,
        "sn": uid,
        "userPassword": ssha("pw"),
        **more,
    }


def team(cn, *members, **more):
    return group(cn), {
        "objectClass": "groupOfNames",
        "cn": cn,
        "member": list(members),
        **more,
    }


def policy(**rules):
    return "cn=password-policy,cn=config", {"objectClass": "ratchetPolicy", **rules}


def role(name, member):
    return f"cn={name},cn=config", {
        "objectClass": "ratchetAccessRule",
        "ratchetRole": name,
        "member": member,
    }


def ADD(entry):
    return (
        "add_ext",
        entry[0],
        [(name, encoded(values)) for name, values in entry[1].items()],
    )


def MOD(dn, how, name, values):
    return (
        "modify_ext",
        dn,
        [(getattr(ldap, "MOD_" + how.upper()), name, encoded(values))],
    )


def SET(dn, **values):
    return (
        "modify_ext",
        dn,
        [(ldap.MOD_REPLACE, name, encoded(value)) for name, value in values.items()],
    )


def DELETE(dn):
    return "delete_ext", dn


def RENAME(dn, new):
    return "rename", dn, *new.split(",", 1)


def BIND(dn, password):
    return "simple_bind", dn, password


def READ(dn, *attributes):
    return "search_ext", dn, ldap.SCOPE_BASE, "(objectClass=*)", list(attributes)


def SEARCH(query="(objectClass=*)", *attributes, base=BASE):
    return "search_ext", base, ldap.SCOPE_SUBTREE, query, list(attributes)


def ldif(entries):
    """A file with the base, its two OUs and these entries."""
    top = [(BASE, {"objectClass": "domain", "dc": "fernwood"})] + [
        (dn, {"objectClass": "organizationalUnit", "ou": dn[3:9]})
        for dn in (PEOPLE, GROUPS)
    ]
    with open(file := temp() / "in.ldif", "w") as out:
        for dn, entry in top + list(entries):
            lines = [
                f"{name}:: {base64.b64encode(value).decode()}\n"
                for name, values in entry.items()
                for value in encoded(values)
            ]
            out.write(f"dn: {dn}\n{''.join(lines)}\n")
    return file


Reply = collections.namedtuple(
    "Reply", "code entries cookie", defaults=((), b"")
)  # entries: [(DN, {lower-case name: sorted texts})]


class Client:
    """One connection, with no session control. If it could not connect or sign in, `code` says why and it answers nothing."""

    def __init__(self, port, dn=None, password=None, timeout=20, receive_buffer=0):
        self.timeout, self.ldap, self.code = timeout, None, SILENT
        with contextlib.suppress(OSError), socket.socket() as line:
            line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if receive_buffer:
                line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer)
            line.settimeout(timeout)
            line.connect(("127.0.0.1", port))
            line.settimeout(None)
            self.fd = line.detach()
            self.ldap = ldap.initialize(f"ldap://127.0.0.1:{port}", fileno=self.fd)
            self.ldap.set_option(ldap.OPT_REFERRALS, 0)
            self.code = self.do(BIND(dn, password)).code if dn else 0
        if self.code:
            self.close()

    def close(self):
        with contextlib.suppress(ldap.LDAPError, AttributeError):
            self.ldap.unbind_ext()
        self.ldap = None

    def send(self, request, *controls):
        """Sends without waiting, and returns a number for wait()."""
        with contextlib.suppress(ldap.LDAPError):
            return self.ldap and getattr(self.ldap, request[0])(
                *request[1:], serverctrls=list(controls)
            )

    def wait(self, number):
        if not number or not self.ldap:
            return Reply(SILENT)
        try:
            _, entries, _, controls = self.ldap.result3(number, timeout=self.timeout)
        except ldap.LDAPError as error:
            answer = (
                error.args[0] if error.args and isinstance(error.args[0], dict) else {}
            )
            if answer.get("msgid", 0) > 0:
                return Reply(answer["result"])
            self.close()
            return Reply(SILENT)
        plain = lambda entry: {
            name.lower(): sorted(v.decode(errors="backslashreplace") for v in values)
            for name, values in entry.items()
        }
        return Reply(
            0,
            [(dn, plain(entry)) for dn, entry in entries or [] if dn is not None],
            next((c.cookie for c in controls if isinstance(c, Page)), b""),
        )

    def do(self, request, *controls):
        return self.wait(self.send(request, *controls))

    def answer(self, request, *controls):
        """As do(), but repeats the request for as long as the server says "busy" or "unavailable"."""
        end = time.time() + 60
        while (
            reply := self.do(request, *controls)
        ).code in RETRY and time.time() < end:
            time.sleep(0.02)
        return reply

    def must(self, request, *controls):
        if (reply := self.answer(request, *controls)).code:
            raise Stop(f"{request[0]} of {request[1][:60]} got result {reply.code}")
        return reply

    def many(self, requests, window=100):
        """Pipelines requests, and returns their replies."""
        requests = list(requests)
        return [
            self.wait(n)
            for i in range(0, len(requests), window)
            for n in [self.send(r) for r in requests[i : i + window]]
        ]

    def save(self, requests, window=100):
        """Pipelines writes that must all be saved."""
        requests = list(requests)
        for request, reply in zip(requests, self.many(requests, window)):
            if reply.code:
                self.must(request)

    def get(self, dn, *attributes):
        return self.must(READ(dn, *attributes)).entries[0][1]

    def find(self, query, base=BASE):
        return [dn for dn, _ in self.must(SEARCH(query, "1.1", base=base)).entries]


class Lab:
    """with Lab(4, sites=2) as lab: lab("kill", "s0") is `./ratchet lab kill DIR s0`. `cores` pins each server to that many."""

    def __init__(
        self,
        servers=3,
        sites=1,
        entries=(),
        file=None,
        base=BASE,
        heap="1g",
        cores=0,
        settings=(),
    ):
        self.dir, self.base, self.heap = temp() / "lab", base, heap
        self.options = [
            "--servers",
            servers,
            "--sites",
            sites,
            "--base-port",
            PORT,
            "--ldif",
            file or ldif(entries),
        ]
        for setting in ("cache-size=512M", *settings):
            self.options += ["--set", setting]
        if cores:
            ours = sorted(os.sched_getaffinity(0))
            share = lambda n: {
                ours[((PORT // 1000 + n) * cores + i) % len(ours)] for i in range(cores)
            }
            self.options += [
                "--cpus",
                "/".join(",".join(map(str, sorted(share(n)))) for n in range(servers)),
            ]

    def __enter__(self):
        try:
            code, self.report = ratchet(
                "lab", "up", self.dir, *self.options, heap=self.heap
            )
            if code:
                raise (Stop if any(self.dir.glob("*/pid")) else Refused)(
                    "lab up: " + self.report
                )
            self.password = (self.dir / "admin-password").read_text()
            self.ports = {
                name: int(port)
                for name, port in re.findall(
                    r"^(\S+) ldap://\S+:(\d+)", self("urls"), re.M
                )
            }
            return self
        except BaseException:
            self.__exit__()
            raise

    def __exit__(self, *_):
        self.kill(*[file.parent.name for file in self.dir.glob("*/pid")])
        shutil.rmtree(self.dir.parent, ignore_errors=True)

    def __call__(self, verb, *arguments):
        code, text = ratchet("lab", verb, self.dir, *arguments, heap=self.heap)
        if code:
            raise Stop(f"lab {verb}: {text}")
        return text

    def command(self, *arguments):
        return ratchet(*arguments, "--lab", self.dir)

    def pid(self, name):
        """The process of this lab's server, or None."""
        with contextlib.suppress(OSError, ValueError):
            pid = int((self.dir / name / "pid").read_text())
            return (
                pid
                if os.fsencode(self.dir) in Path(f"/proc/{pid}/cmdline").read_bytes()
                else None
            )

    def kill(self, *names):
        """Crashes them at one instant."""
        pids = [pid for pid in map(self.pid, names) if pid]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

        def gone(pid):
            with contextlib.suppress(OSError):
                return (
                    os.listdir(f"/proc/{pid}/task") == [str(pid)]
                    and ") Z" in Path(f"/proc/{pid}/stat").read_text()
                )
            return True

        until(lambda: all(map(gone, pids)), 30, 0.01)

    def log(self, name):
        return (self.dir / name / "log").read_text(errors="replace")

    def client(self, name="s0", *login, **options):
        return Client(self.ports[name], *login, **options)

    def admin(self, name="s0", timeout=60):
        """The administrator's connection, once the server serves."""

        def signed_in():
            client = self.client(
                name, f"cn=admin,{self.base}", self.password, timeout=timeout
            )
            return not client.code and client

        if not (client := until(signed_in)):
            raise Stop(f"{name} does not serve after 60 s")
        return client

    def signs_in(self, name, dn, password="pw"):
        """The result code of a bind on a new connection."""
        return self.client(name, dn, password).code

    def serves(self, name):
        return self.client(name, timeout=2).do(READ("", "1.1")).code == 0

    def http(self, name, path, body=None, token=None, timeout=5):
        """(status or None, text) from the server's admin port."""
        request = urllib.request.Request(
            f"http://127.0.0.1:{self.ports[name] + 660}{path}",
            body and json.dumps(body).encode(),
            {"Authorization": f"Bearer {token}"} if token else {},
        )
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                request, timeout=timeout
            ) as response:
                return response.status, response.read().decode()
        except OSError as error:
            return getattr(error, "code", None), ""

    def settle(self):
        """Waits until all servers show the same entries, and returns them by DN."""

        def same():
            replies = [
                self.admin(name).do(
                    SEARCH(
                        "(objectClass=*)", "*", "pwdAccountLockedTime", base=self.base
                    )
                )
                for name in self.ports
            ]
            return all(
                reply.code == 0 and dict(reply.entries) == dict(replies[0].entries)
                for reply in replies
            ) and dict(replies[0].entries)

        if not (entries := until(same)):
            raise Stop("the servers differ after 60 s")
        return entries

    def split(self):
        """Cuts the two sites of a lab of four apart, and returns a connection to s0 and one to s1, once each saves writes."""
        self.settle()
        self("partition", "s0,s2", "s1,s3")
        sides = self.admin("s0"), self.admin("s1")
        for side in sides:
            if not until(
                lambda: side.do(SET(GROUPS, description=str(time.time()))).code == 0
            ):
                raise Stop("a cut-off site saves no writes")
        return sides

    def survived(self):
        """Checks that no server's process has ended, and returns the words for a figure."""
        dead = [
            name + " ran out of memory" * ("OutOfMemory" in self.log(name))
            for name in self.ports
            if not self.pid(name)
        ]
        check(not dead, "a server's process ended")
        return (
            f"{len(dead)} of {len(self.ports)} servers died"
            + f" ({', '.join(dead)})" * bool(dead)
        )
