"""An application with an {SSHA} password opens a pool of connections. Its sign-ins replace
the hash with Argon2id. While the pool is idle, an administrator adds a second password, to
rotate it. (Control: `fast-hashes = keep`.)

Expected: a second value changes an application's password "without a gap", and a
connection ends only once its password is no longer stored (docs/security.md).

Today: the connections that signed in before the upgrade get (50) for good, although their
password still signs in. The server does not close them either, so the pool never heals.

Cause: Caller.knowsPasswordOf learns of an upgrade only at a request, and only while that is
the last write of the passwords (Account.holdsUpgradeOf). Callers.onlyLacksNewSignIn asks
the same question.
"""

from kit.base import FAULT, MOD, READ, Stop, case, check, person, until, user
from kit.signin import Tiny


@case
def main() -> str:
    app, setting = user("app"), "fast-hashes=" + ("upgrade" if FAULT else "keep")
    with Tiny(entries=[person("app")], settings=[setting]) as lab:
        admin, pooled = lab.admin(), lab.client("s0", app, "pw")

        def upgraded() -> bool:
            lab.signs_in("s0", app)
            return "ARGON2" in admin.get(app, "userPassword")["userpassword"][0]

        if FAULT and not until(upgraded, 30, 0.5):
            raise Stop("the hash was not upgraded")
        admin.must(MOD(app, "add", "userPassword", "the-next-one"))
        bind, reads = lab.signs_in("s0", app), [
            pooled.do(READ(app)).code for _ in "123"
        ]
        check(not any(reads), "a connection whose password is still stored is refused")
    return f"the old password gets {bind} in a new bind, and the pooled reads {reads}"
