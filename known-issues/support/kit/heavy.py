"""What the cases about large inputs under a small heap share."""

from kit.base import group, ldif, person, user

SMALLEST = {
    "heap": "512m",
    "settings": ["cache-size=64M"],
}  # the least heap that docs/configuration.md allows


def accounts(count, *entries, all_in=None):
    """An LDIF file with ann, these entries, and so many small accounts, p0 and up. `all_in` names a group that holds them all."""
    with open(file := ldif([person("ann"), *entries]), "a") as out:
        out.writelines(
            f"dn: {user(f'p{n}')}\nobjectClass: account\nuid: p{n}\n\n"
            for n in range(count)
        )
        if all_in:
            out.write(f"dn: {group(all_in)}\nobjectClass: groupOfNames\ncn: {all_in}\n")
            out.writelines(f"member: {user(f'p{n}')}\n" for n in range(count))
    return file
