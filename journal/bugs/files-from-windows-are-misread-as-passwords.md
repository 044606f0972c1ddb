# Passwords and a recovery key that were saved on Windows were misread

**Found by** a tester, with the real commands.

**How it showed.** The file that had set the administrator's password did not sign in with `--as`. `init` took a file in UTF-16, and set a password that nobody can type. `volume create` took a byte-order mark and a carriage return into the recovery key.

**Cause.** Five commands each read such a file in their own way, and only `user password` rightly.

**Fix.** All use that reader, `PasswordLine`. The volume's script drops the same two things, and refuses a key with a control character.

**Tests.** `PasswordLineTest`, `RecoveryKeyTest`
