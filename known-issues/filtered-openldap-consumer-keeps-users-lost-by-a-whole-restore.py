"""An OpenLDAP consumer has a filter on memberOf. Bob is added to the group after a backup, and the
whole directory is restored from that backup. (Control: the filter is on title.)

Expected: Bob leaves the consumer. Seen: he goes on signing in there.

Cause: OpenLDAP looks for entries that a whole result lacks with its own filter, and its copy has
no memberOf. So Ratchet must name them (FeedRound), and it has no record of Bob. A purged delete
and an entry that a read rule hides are not named either.
"""

import glob
import os
import shutil
from lib import ADD, FAULT, MOD, Lab, Stop
from lib import case, check, group, person, ratchet, team, temp, until, user
from slapd_lib import consumer


def require(done, step):
    if not done:
        raise Stop(f"cannot {step}")


def join(lab, slapd, uid):
    lab.admin().must(ADD(person(uid, title="vpn")))
    lab.admin().must(MOD(group("vpn"), "add", "member", user(uid)))
    slapd.await_sign_in(uid)


@case
def main():
    with Lab(3, entries=[person("ann"), team("vpn", user("ann"))], heap="400m") as lab:
        backup = temp() / "backup"
        require(lab.command("backup", backup)[0] == 0, "back up")
        term = f"(memberOf={group('vpn')})" if FAULT else "(title=vpn)"
        with consumer(lab, wanted=f"(|{term}(!(objectClass=person)))") as slapd:
            join(lab, slapd, "bob")
            lab.kill(*lab.ports)
            for name in lab.ports:
                shutil.rmtree(lab.dir / name / "data")
            own = lab.dir / "s0/ratchet.conf"
            require(
                ratchet("restore", backup, "--whole", "--config", own)[0] == 0,
                "restore",
            )
            # A cookie that no server can cover gets busy until it is ten minutes old.
            os.environ.update(
                LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                FAKETIME="+20m",
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                FAKETIME_FORCE_MONOTONIC_FIX="0",
                NO_FAKE_STAT="1",
            )
            lab("start", *lab.ports)
            lab.settle()
            join(lab, slapd, "cat")
            check(
                until(lambda: not slapd.signs_in("bob"), 5),
                "the lost user signs in on the consumer",
            )
