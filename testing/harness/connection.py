"""One LDAP connection that never retries, and tells a refusal from no answer."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

import ldap
from ldap.ldapobject import SimpleLDAPObject


@dataclass
class Reply:
    """`code` is None when no answer came. `controls` are those of a refusal, by OID."""

    code: int | None = None
    message: str = ""
    controls: dict[str, bytes] = field(default_factory=dict)
    value: Any = None


class Connection:
    """It connects at its first request, and closes itself when one gets no answer."""

    def __init__(self, url: str, wait: float) -> None:
        self.link = SimpleLDAPObject(url)
        self.link.set_option(ldap.OPT_NETWORK_TIMEOUT, wait)
        self.link.timeout = wait
        self.open = True

    def close(self) -> None:
        if self.open:
            self.link.unbind_ext()
        self.open = False

    @contextmanager
    def request(self) -> Iterator[Reply]:
        """The reply is filled in from how the block ends."""
        reply = Reply()
        try:
            yield reply
            reply.code = 0
        except ldap.LDAPError as error:
            detail = error.args[0] if error.args else {}
            reply.message = f"{type(error).__name__} {detail.get('info', '')}".strip()
            # Without a message ID, the code is the library's or a disconnection notice's.
            if "msgid" not in detail or detail["result"] < 0:
                self.close()
            else:
                reply.code = detail["result"]
                reply.controls = {c[0]: c[2] for c in detail.get("ctrls", [])}

    def do(self, call: Callable[[SimpleLDAPObject], Any]) -> Reply:
        """Makes one of python-ldap's calls that wait for their answer."""
        if not self.open:
            return Reply()
        with self.request() as reply:
            reply.value = call(self.link)
        return reply
