"""A client stays on one server, and guards each edit with an assertion on `uSNChanged`. It
takes the next number from the post-read control of its last edit. It does so on each of two
full servers, and on a read-only one. (Control: it takes the number from a search.)

Expected: post-read shows the entry as the server does, so that the client can "send an
assertion ... to the server that you read it from" (docs/ldap.md).

Today: at the read-only server the control has the number of the server that made the write.
So the next assertion gets (122) though nobody else has written. The full servers pass
here, where their numbers are equal.

Cause: the server that writes encodes the control (Update.replyWithEntries), and
RelayedUpdate passes it on, as ForwardedUpdate does. Only assertions are translated.
"""

import ldap
from kit.base import FAULT, SET, case, check, person, team, user
from kit.signin import Tiny, join_read_only
from ldap.controls.libldap import AssertionControl
from ldap.controls.readentry import PostReadControl


@case
def main() -> str:
    ann, seen = user("ann"), {}
    with Tiny(entries=[person("ann"), team("clinic", ann)]) as lab:
        join_read_only(lab, "clinic")
        for name in lab.ports:
            client = lab.admin(name)

            def usn() -> str:
                return str(client.get(ann, "uSNChanged")["usnchanged"][0])

            def guard(number: str) -> AssertionControl:
                return AssertionControl(True, f"(uSNChanged={number})")

            client.must(SET(ann, title="0"), AssertionControl(True, "(sn=*)"))
            *_, [control] = client.ldap.modify_ext_s(
                ann,
                [(ldap.MOD_REPLACE, "title", [b"1"])],
                [guard(usn()), PostReadControl(True, ["uSNChanged"])],
            )
            given, own = str(int(control.entry["uSNChanged"][0])), usn()
            code = client.answer(
                SET(ann, title="2"), guard(given if FAULT else own)
            ).code
            check(code == 0, f"{name} refuses an assertion on the number that it gave")
            seen[name] = given, own, code
    return f"post-read's number, a search's, and the next edit's result: {seen}"
