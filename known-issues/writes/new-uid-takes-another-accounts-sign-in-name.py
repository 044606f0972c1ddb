"""A unique rule names sAMAccountName, userPrincipalName and uid, as docs/ldap.md advises.
Ann Lee came from Active Directory, with the sAMAccountName "ann" and no uid. Someone
adds an ordinary account with the uid "ann". (Control: "anne".)

Expected: 19, and Ann still signs in as CLINIC\\ann. Today: the add succeeds. Two entries
have that sAMAccountName, Ann gets 49, and `conflicts list` says "No conflicts". In the
other order the second add gets 19.

Cause: UniqueValues claims only the attribute that is written. A uid is checked against
other uids, and not against the stored names that its views then equal.
"""

from kit.base import ADD, FAULT, Stop, case, check, person
from kit.reports import DOMAIN, STAFF, ad_user, domain_lab

RULE = "cn=unique-names,cn=config", {
    "objectClass": "ratchetUniqueRule",
    "ratchetAttribute": ["sAMAccountName", "userPrincipalName", "uid"],
}


@case
def main():
    uid = "ann" if FAULT else "anne"
    with domain_lab([ad_user("Ann Lee", 1101)]) as lab:
        (admin := lab.admin()).must(ADD(RULE))
        if lab.signs_in("s0", "CLINIC\\ann"):
            raise Stop("she does not sign in to begin with")
        added = admin.answer(
            ADD((f"uid={uid},{STAFF}", person(uid, userPassword="Another-password")[1]))
        ).code
        holders, result = admin.find("(sAMAccountName=ann)", DOMAIN), lab.signs_in(
            "s0", "CLINIC\\ann"
        )
    check(added == (19 if FAULT else 0), f"the add got {added}")
    check(len(holders) == 1 and result == 0, "her name is no longer hers")
    return (
        f"{len(holders)} entries have the sAMAccountName, and her sign-in gets {result}"
    )
