"""What the cases about undo share."""

import time

from kit.base import ADD, BASE, Stop, role, ssha

SMALL = {"heap": "384m", "settings": ["cache-size=32M"]}
JOB = f"cn=hr-sync,{BASE}"
JOB_ENTRIES = [
    (
        JOB,
        {
            "objectClass": ["applicationProcess", "simpleSecurityObject"],
            "cn": "hr-sync",
            "userPassword": ssha("pw"),
        },
    )
]


def shown(result):
    """Prints what a command said, and returns its result."""
    print(f"  exit {result[0]}: " + " | ".join(result[1].strip().splitlines())[:900])
    return result


def now():
    """The time for --since and --until, with a gap on each side."""
    time.sleep(0.3)
    text = (
        time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(at := time.time()))
        + f".{int(at % 1 * 1000):03}Z"
    )
    time.sleep(0.3)
    return text


def job(lab, name="s0", kind="subtree-administrator"):
    """Gives cn=hr-sync a role, and returns its connection."""
    lab.admin(name).answer(ADD(role(kind, JOB)))
    if (client := lab.client(name, JOB, "pw")).code:
        raise Stop(f"the job cannot sign in: {client.code}")
    return client


def undo(lab, since, *options):
    return shown(lab.command("undo", "--by", JOB, "--since", since, *options))
