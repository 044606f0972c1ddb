"""The scripts' entries, and the requests that they make."""

import base64
import hashlib
from collections.abc import Callable, Sequence
from typing import Any

import ldap
from ldap.controls.libldap import AssertionControl
from ldap.ldapobject import SimpleLDAPObject

BASE = "dc=fernwood,dc=example"
ADMIN, PEOPLE = f"cn=admin,{BASE}", f"ou=people,{BASE}"
POLICY = "cn=password-policy,cn=config"
PASSWORD = "pw"

Texts = str | Sequence[str]
Entry = tuple[str, dict[str, list[bytes]]]
Call = Callable[[SimpleLDAPObject], Any]


def encoded(texts: Texts) -> list[bytes]:
    return [text.encode() for text in ([texts] if isinstance(texts, str) else texts)]


def entry(dn: str, **attributes: Texts) -> Entry:
    return dn, {name: encoded(texts) for name, texts in attributes.items()}


def user(uid: str) -> str:
    return f"uid={uid},{PEOPLE}"


def person(uid: str, dn: str = "", **more: Texts) -> Entry:
    hashed = (
        "{SHA}" + base64.b64encode(hashlib.sha1(PASSWORD.encode()).digest()).decode()
    )
    usual: dict[str, Texts] = {"objectClass": "inetOrgPerson", "userPassword": hashed}
    return entry(
        dn or user(uid), **usual | dict.fromkeys(("uid", "cn", "sn"), uid) | more
    )


def unit(name: str, parent: str = BASE) -> Entry:
    return entry(f"ou={name},{parent}", objectClass="organizationalUnit", ou=name)


def add(new: Entry) -> Call:
    return lambda link: link.add_s(new[0], list(new[1].items()))


def modify(dn: str, *edits: tuple[int, str, Texts], only_if: str = "") -> Call:
    changes = [(how, name, encoded(texts)) for how, name, texts in edits]
    controls = [AssertionControl(True, only_if)] if only_if else []
    return lambda link: link.modify_ext_s(dn, changes, controls)


def replace(dn: str, only_if: str = "", **attributes: Texts) -> Call:
    edits = ((ldap.MOD_REPLACE, name, texts) for name, texts in attributes.items())
    return modify(dn, *edits, only_if=only_if)


def rename(old: str, new: str) -> Call:
    return lambda link: link.rename_s(old, *new.split(",", 1))


def bind(dn: str, password: str) -> Call:
    return lambda link: link.simple_bind_s(dn, password)


def read(dn: str) -> Call:
    return lambda link: link.read_s(dn)


def values(dn: str, name: str) -> Call:
    """It returns the attribute's texts, in order."""
    return lambda link: sorted(
        value.decode()
        for value in (link.read_s(dn, attrlist=[name]) or {}).get(name, [])
    )


def find(wanted: str) -> Call:
    """It returns the DNs."""
    return lambda link: [
        dn for dn, _ in link.search_s(BASE, ldap.SCOPE_SUBTREE, wanted, ["1.1"])
    ]
