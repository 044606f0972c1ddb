# The audit log left out refusals

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** Sign-ins and writes that were refused early, as for an unknown critical control, had no line. An anonymous write had no address. A long modify pushed a grant of a role out of its line.

**Cause.** Those refusals came before `Security`, which wrote the log. All anonymous callers were one constant. Every detail was cut at 1,024 characters.

**Fix.** `EarlyRefusals` records them, an anonymous caller carries its address, and only a refused request's detail is cut.

**Test.** `AuditedRefusalTest`
