"""A list of banned passwords is loaded a line a value. One line ends in a space, one in
the CR of a Windows file, and the first has that file's byte order mark. Ann then
chooses each of the three. (Control: a clean list.)

Expected: the list is refused, or each choice gets 19. Today: the list is saved, and all
three are taken. The server itself holds that they are on the list: adding the clean
value gets 20.

Cause: PasswordWrites.checkNew compares with equalsIgnoreCase, and not by the
attribute's own rule, under which the values are stored and found.
"""

from kit.base import FAULT, Lab, SET, case, check, person, policy, user
from kit.reports import GENERAL, SMALL

WORDS = ["Fernwood2027", "Winter2027", "Hospital123"]


@case
def main():
    lines = ["\ufeff" + WORDS[0], WORDS[1] + " ", WORDS[2] + "\r"] if FAULT else WORDS
    with Lab(2, entries=[person("ann"), policy(pwdMinLength="8")], **SMALL) as lab:
        loaded = lab.admin().answer(SET(GENERAL, ratchetBannedPassword=lines)).code
        if FAULT and loaded in (19, 21):
            return "the list is refused"
        ann = lab.client("s0", user("ann"), "pw")
        taken = [
            word
            for word in WORDS
            if ann.answer(SET(user("ann"), userPassword=word)).code != 19
        ]
    check(not taken, "banned passwords are taken")
    return f"{len(taken)} of 3 banned passwords are taken"
