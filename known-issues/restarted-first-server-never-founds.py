"""With `token = none`, the first server of a new cluster is started, stopped and started again.
Then a second server starts. (Control: the first is started once.)

Expected: both serve. Seen: the first waits for voters that do not exist, until an operator runs
`init --keep-entries`.

Cause: with no token, a restart looks like a revert to before the first join, and a founder that
may be a copy must not write a second voter set (the safety rule no-lone-voter).
"""

import contextlib
import subprocess
from lib import FAULT, PORT, Stop, case, check, ratchet, temp, until


@contextlib.contextmanager
def server(folder, number):
    """Yields a function that returns its log."""
    log = folder / f"log{number}"
    with open(log, "w") as out:
        process = subprocess.Popen(
            ["./ratchet", "serve", "--token=none", "--cache-size=64M"]
            + [f"--data={folder}/data{number}", f"--credentials={folder}/credentials"]
            + [f"--address=127.0.0.1:{PORT + number}", f"--peers=127.0.0.1:{PORT}"]
            + [f"--peer-listen=127.0.0.1:{PORT + number}", "--audit-log=none"]
            + [f"--ldap-listen=127.0.0.1:{PORT + 10 + number}"]
            + [f"--admin-listen=127.0.0.1:{PORT + 20 + number}"],
            stdout=out,
            stderr=out,
        )
    try:
        yield log.read_text
    finally:
        process.terminate()
        process.wait()


@case
def main():
    folder = temp()
    code, text = ratchet(
        "init", "--data", folder / "data0", "--credentials", folder / "credentials"
    )
    if code:
        raise Stop(text)
    if FAULT:
        with server(folder, 0) as log:
            if not until(lambda: "A server alone" in log()):
                raise Stop(log())
    with server(folder, 0) as log, server(folder, 1):
        serves = until(lambda: "serving, after" in log(), 20)
        if not serves and "knows the voters" not in log():
            raise Stop(log())
    check(serves, "the cluster is not founded")
    return "the first server " + ("serves" if serves else "waits for the voters")
