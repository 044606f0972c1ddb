"""What the cases about undo, recover, backups and exports share."""

import time

from kit.base import ADD, BASE, Stop, role, ssha, temp

SMALL = {"heap": "384m", "settings": ["cache-size=32M"]}
GENERAL = "cn=password-policy,cn=config"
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


def must(result):
    """The text of a command that has to succeed."""
    if result[0]:
        raise Stop(result[1])
    return result[1]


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


def generalized(seconds_ahead):
    return time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + seconds_ahead))


def job(lab, name="s0", kind="subtree-administrator"):
    """Gives cn=hr-sync a role, and returns its connection."""
    lab.admin(name).answer(ADD(role(kind, JOB)))
    if (client := lab.client(name, JOB, "pw")).code:
        raise Stop(f"the job cannot sign in: {client.code}")
    return client


def backup(lab, *options):
    must(lab.command("backup", file := temp() / "backup", *options))
    return file


def undo(lab, since, *options):
    return shown(lab.command("undo", "--by", JOB, "--since", since, *options))


def recover(lab, file, *arguments):
    return shown(lab.command("recover", file, *arguments))
