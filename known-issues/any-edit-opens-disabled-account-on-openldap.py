"""OpenLDAP consumes the feed with the whole recipe of docs/feed.md, ppolicy overlay included.
Leavers are barred, by nsAccountLock or by pwdAccountLockedTime: 000001010000Z, and OpenLDAP
refuses them. Then each gets one more edit, a title or a new password, which leaves them barred
in Ratchet.

Expected: OpenLDAP goes on refusing them. Seen: all sign in there, also after a restart of
OpenLDAP; after a title, with their OLD password. The control leaves the edits out. Needs
Debian's slapd.

Cause: by slapd's log (-d 4), its consumer replaces attributes whose place in the list has
changed, an unchanged userPassword among them. ppolicy then deletes the lock that the entry had,
even if the same modify replaces it. The next edit puts it back, and the one after removes it
again. Untried: sending no userPassword, or one that matches nothing, for a barred account.
"""

import time
from connectors_lib import Slapd, content, syncrepl
from lib import BASE, Client, FAULT, Lab, SET, Stop, case, check, person, until, user

POLICY = f"cn=policy,{BASE}"
BARS = {
    f"{name}-{edit}": bar
    for edit in ("title", "reset")
    for name, bar in (
        ("disabled", {"nsAccountLock": "TRUE"}),
        ("locked", {"pwdAccountLockedTime": "000001010000Z"}),
    )
}
password = lambda uid: "a new password" if FAULT and "reset" in uid else "pw"


@case
def main():
    entries = [
        *map(person, ["ann", *BARS]),
        (
            POLICY,
            {
                "objectClass": ["device", "pwdPolicy"],
                "cn": "policy",
                "pwdAttribute": "userPassword",
                "pwdLockout": "TRUE",
            },
        ),
    ]
    with Lab(
        2, entries=entries, heap="512m", settings=["cache-size=128M"]
    ) as lab, Slapd(
        more=f"overlay ppolicy\nppolicy_default {POLICY}\n" + syncrepl(lab)
    ) as copy:
        admin = lab.admin()

        def in_step():
            admin.must(SET(user("ann"), title=str(time.time())))
            if not until(
                lambda: content(copy.root()).get(uuid, (0, {}))[1].get("title")
                == admin.get(user("ann"), "title")["title"],
                30,
            ):
                raise Stop("OpenLDAP does not follow")

        uuid = admin.get(user("ann"), "entryUUID")["entryuuid"][0]
        in_step()
        for uid, bar in BARS.items():
            admin.must(SET(user(uid), **bar))
        in_step()
        print("barred:", {uid: Client(copy.port, user(uid), "pw").code for uid in BARS})
        for uid in BARS if FAULT else ():
            admin.must(
                SET(user(uid), userPassword=password(uid))
                if "reset" in uid
                else SET(user(uid), title="left")
            )
        in_step()
        copy.stop()
        copy.start()
        in_step()
        codes = {
            uid: (
                lab.signs_in("s0", user(uid), password(uid)),
                Client(copy.port, user(uid), password(uid)).code,
            )
            for uid in BARS
        }
        for uid, (ours, theirs) in codes.items():
            print(
                uid, "on OpenLDAP:", copy.root().get(user(uid), "pwdAccountLockedTime")
            )
            check(
                ours == theirs,
                f"{uid} gets {ours} from Ratchet and {theirs} from OpenLDAP",
            )
        return f"sign-ins on (Ratchet, OpenLDAP): {codes}"
