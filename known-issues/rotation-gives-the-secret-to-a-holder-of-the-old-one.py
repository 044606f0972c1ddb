"""A server goes down. Another, with no data and a copy of the old secret, starts on its ports. It
never joins. The secret is then rotated. (Control: the rotation leaves that address out.)

Expected: the copy of the old secret is worth nothing afterwards. Seen: it has become the new one.

Cause: the old secret is all that tells a server's admin port from another's.
"""

import re
import shutil
from lib import FAULT, Stop, case, check, temp, until
from sites_lib import small_lab, steady

SECRET = "cluster-secret.pem"


def configure(file, **settings):
    text = file.read_text()
    for key, value in settings.items():
        text = re.sub(rf"(?m)^{key} = .*\n", "", text) + f"{key} = {value}\n"
    file.write_text(text)


@case
def main():
    with small_lab(3) as lab:
        steady(lab)
        lab.kill("s2")
        own, copy = lab.dir / "credentials", temp() / "credentials"
        shutil.copytree(own, copy)
        old = (own / SECRET).read_text()
        configure(lab.dir / "s2" / "ratchet.conf", credentials=copy, data=temp())
        lab("partition", "s0,s1", "s2")
        lab("start", "s2")
        if not until(lambda: lab.http("s2", "/metrics")[0]):
            raise Stop("the other server has no admin port")
        without = () if FAULT else ("--without", "s2")
        until(lambda: lab.command("secret", "rotate", *without)[0] == 0, 30, 1)
        new = (own / SECRET).read_text()
        if new == old:
            raise Stop("the secret was not rotated")
        if lab.client("s2").code == 0:
            raise Stop("the other server has joined")
        given = (copy / SECRET).read_text() == new
        check(not given, "a holder of the old secret has the new one")
        return f"the copy holds the {'new' if given else 'old'} secret"
