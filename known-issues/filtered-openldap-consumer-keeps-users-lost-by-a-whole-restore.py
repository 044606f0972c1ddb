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
import subprocess
from lib import ADD, ADMIN, BASE, FAULT, MOD, Client, Lab, Stop
from lib import case, check, group, person, ratchet, team, temp, until, user

CONFIG = """include /etc/ldap/schema/core.schema
include /etc/ldap/schema/cosine.schema
include /etc/ldap/schema/inetorgperson.schema
include /etc/ldap/schema/nis.schema
modulepath /usr/lib/ldap
moduleload back_mdb
moduleload ppolicy
database mdb
suffix "{base}"
rootdn "cn=root,{base}"
directory "{folder}"
overlay ppolicy
syncrepl rid=1 provider=ldap://127.0.0.1:{port} type=refreshAndPersist retry="1 +"
  searchbase="{base}" bindmethod=simple binddn="{admin}" credentials="{password}"
  filter="(|{term}(!(objectClass=person)))"
"""
PORT = 3890


def require(done, step):
    if not done:
        raise Stop(f"cannot {step}")


def signs_in(uid):
    return Client(PORT, user(uid), "pw").code == 0


def join(lab, uid):
    lab.admin().must(ADD(person(uid, title="vpn")))
    lab.admin().must(MOD(group("vpn"), "add", "member", user(uid)))
    require(until(lambda: signs_in(uid), 20), f"sign in as {uid} on the consumer")


@case
def main():
    with Lab(3, entries=[person("ann"), team("vpn", user("ann"))], heap="400m") as lab:
        backup, folder = temp() / "backup", temp()
        require(lab.command("backup", backup)[0] == 0, "back up")
        (config := folder / "slapd.conf").write_text(
            CONFIG.format(
                base=BASE,
                folder=folder,
                port=lab.ports["s0"],
                admin=ADMIN,
                password=lab.password,
                term=f"(memberOf={group('vpn')})" if FAULT else "(title=vpn)",
            )
        )
        url = f"ldap://127.0.0.1:{PORT}"
        slapd = subprocess.Popen(
            ["/usr/sbin/slapd", "-d", "0", "-f", config, "-h", url]
        )
        try:
            join(lab, "bob")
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
            join(lab, "cat")
            check(
                until(lambda: not signs_in("bob"), 5),
                "the lost user signs in on the consumer",
            )
        finally:
            slapd.kill()
