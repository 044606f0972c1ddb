# An ended `maintain` left its command running

**Found by.** A model, following the manual on real servers.

**How it showed.** After SIGTERM and `--resume`, the old command acted on a serving server during the next wave.

**Cause.** `ShellCommand` ended its child in a `finally`, which no signal reaches, and with one SIGTERM and no wait.

**Fix.** A shutdown hook, and a guard process for SIGKILL, [end all of the command's processes](../one-maintenance-at-a-time.md) and wait for them. `certificate-command` gets the same.

**Test.** `ShellCommandTest`.
