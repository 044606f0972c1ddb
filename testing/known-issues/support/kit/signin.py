"""What the cases on sign-ins, roles and keys share."""

import re
import time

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
