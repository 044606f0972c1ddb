# `user password` misread a file from Windows

**Found by** a model, in black-box testing of real servers.

**How it showed.** It exited 0, and neither the new password nor the old one signed in.

**Cause.** It kept a byte-order mark, and replaced bytes that were not UTF-8.

**Fix.** It drops the mark, and refuses other encodings.

**Test.** `PasswordLineTest`
