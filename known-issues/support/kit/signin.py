"""What the cases on sign-ins, roles and keys share."""

import json
import re
import time
import urllib.error
import urllib.parse
import urllib.request

from kit.base import ADD, READ, SET, Lab, Stop, policy, until


def Tiny(servers=2, **options):
    return Lab(
        servers,
        heap="384m",
        settings=("cache-size=32M", *options.pop("settings", ())),
        **options,
    )


def moment(ahead=0):
    return time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + ahead))


class Desk:
    """A session on the help desk's page."""

    def __init__(self, lab, dn, password="pw", server="s0"):
        self.lab, self.server, self.token = lab, server, None
        status, answer = self.ask("/api/sign-in", {"name": dn, "password": password})
        if status != 200:
            raise Stop(f"the console refuses {dn} with {status}")
        self.token = answer["token"]

    def ask(self, path, body=None):
        """(status, the answer's JSON or text)."""
        request = urllib.request.Request(
            f"http://127.0.0.1:{self.lab.ports[self.server] + 660}{path}",
            body and json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.token}"} if self.token else {},
        )
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                request, timeout=30
            ) as response:
                return response.status, json.loads(response.read())
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def key(self, dn, among="accounts"):
        status, answer = self.ask(f"/api/desk/{among}?text={urllib.parse.quote(dn)}")
        if status != 200 or not answer["entries"]:
            raise Stop(f"the help desk's page does not find {dn}")
        return answer["entries"][0]["id"]

    def person(self, dn):
        return self.ask(f"/api/desk/person?id={self.key(dn)}")[1]

    def history(self, dn):
        return self.ask(f"/api/desk/history?id={self.key(dn)}")[1]


def set_policy(admin, **values):
    """Changes the general policy, or makes it."""
    if admin.answer(READ(policy()[0], "1.1")).code:
        admin.must(ADD(policy()))
    admin.must(SET(policy()[0], **values))


def join_read_only(lab, group_name, name="r1"):
    lab("join", name, "--read-only", "--group", group_name)
    lab.ports[name] = int(re.search(rf"^{name} ldap://\S+:(\d+)", lab("urls"), re.M)[1])
    if not until(lambda: lab.serves(name), 120):
        raise Stop(f"{name} does not serve")
