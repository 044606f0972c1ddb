"""What the scripts about `recover` share."""

from ldap.controls import RequestControl

from lib import BASE, Stop, person, temp

TREE_DELETE = RequestControl("1.2.840.113556.1.4.805", True)
ICU = f"ou=icu,{BASE}"
UNIT = (ICU, {"objectClass": "organizationalUnit", "ou": "icu"})


def nurse(uid, **more):
    return f"uid={uid},{ICU}", person(uid, **more)[1]


def backed_up(lab):
    """The file of a new backup."""
    code, text = lab.command("backup", file := temp() / "backup")
    if code:
        raise Stop(text)
    return file
