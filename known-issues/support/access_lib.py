"""What the cases about roles, read rules and passwords share.
"""


from lib import BASE, Lab, SEARCH, Stop, person


def Small(servers=2, **options):
    """A lab that needs little memory."""
    return Lab(
        servers,
        heap="768m",
        settings=("cache-size=128M", *options.pop("settings", ())),
        **options,
    )


def ou(name, parent=BASE):
    return f"ou={name},{parent}", {"objectClass": "organizationalUnit", "ou": name}


def account(uid, parent, **more):
    return f"uid={uid},{parent}", person(uid, **more)[1]


def access_rule(name, role, member, **more):
    return f"cn={name},cn=config", {
        "objectClass": "ratchetAccessRule",
        "ratchetRole": role,
        "member": member,
        **more,
    }


def read_rule(name, **values):
    return f"cn={name},cn=config", {"objectClass": "ratchetReadRule", **values}


def visible(client, query="(objectClass=*)", *attributes):
    """{DN: attributes} of all that this client finds."""
    if (reply := client.answer(SEARCH(query, *attributes))).code not in (
        0,
        32,
        50,
    ):  # the last two: it may see nothing
        raise Stop(
            f"a search got result {reply.code}, which shows nothing about what is hidden"
        )
    return dict(reply.entries)
