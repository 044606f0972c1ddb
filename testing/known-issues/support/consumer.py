"""Debian's OpenLDAP as a consumer of the change feed, with the recipe of docs/feed.md."""

import re
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from case import require, temp, until
from entries import ADMIN, BASE, read
from small_lab import PORT, SmallLab, result

ROOT, ROOT_PASSWORD = f"cn=root,{BASE}", "secret"
URL = f"ldap://127.0.0.1:{PORT + 320}"


def has(dn: str) -> bool:
    return result(URL, ROOT, ROOT_PASSWORD, read(dn)) == 0


def await_entry(dn: str) -> None:
    require(lambda: has(dn), f"{dn} in OpenLDAP")


def loses_its_glue(log: Path) -> tuple[bool, str]:
    """A script's verdict. The feed parks entries below cn=UUID while their names change."""
    command = ["/usr/sbin/slapcat", "-f", str(log.with_name("slapd.conf"))]
    shelf = re.compile(rb"^dn: cn=[-0-9a-f]{36},", re.M)
    gone = until(lambda: not shelf.search(subprocess.check_output(command)), 5)
    return gone, f"the consumer has {'no' if gone else 'hidden'} glue"


@contextmanager
def running(
    lab: SmallLab,
    schema: str = "",
    wanted: str = "(objectClass=*)",
    provider: str = "",
    folder: Path | None = None,
) -> Iterator[Path]:
    """Yields its log. Given the folder of an earlier one, it goes on with that one's database."""
    folder = folder or temp()
    config, log = folder / "slapd.conf", folder / "log"
    config.write_text(
        f"""include /etc/ldap/schema/core.schema
include /etc/ldap/schema/cosine.schema
include /etc/ldap/schema/inetorgperson.schema
include /etc/ldap/schema/nis.schema
{schema}
modulepath /usr/lib/ldap
moduleload back_mdb
moduleload ppolicy
database mdb
suffix "{BASE}"
rootdn "{ROOT}"
rootpw {ROOT_PASSWORD}
directory "{folder}"
index entryUUID,objectClass eq
overlay ppolicy
syncrepl rid=1 provider={provider or lab.urls["s0"]} type=refreshAndPersist retry="1 +"
  searchbase="{BASE}" bindmethod=simple binddn="{ADMIN}" credentials="{lab.password()}"
  filter="{wanted}"
"""
    )
    command = ["/usr/sbin/slapd", "-d", "none", "-f", str(config), "-h", URL]
    with open(log, "w") as out, subprocess.Popen(command, stderr=out) as slapd:
        try:
            yield log
        finally:
            slapd.terminate()  # A kill could cost it its cookie.
