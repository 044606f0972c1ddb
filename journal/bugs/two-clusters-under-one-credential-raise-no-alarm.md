# Two clusters under the same credentials raised no alarm

**Found by** a model, testing real servers, as part of [a clone that founded again](clone-of-the-set-up-image-founds-a-second-cluster.md).

**How it showed.** Two clusters named each other as `peers`, and went on apart. Nothing told the operator.

**Cause.** A serving server dials only the servers in its roster.

**Fix.** Every 10 s it asks each of its `peers` that the roster does not list for the stamp of that cluster's first voter set. Another stamp is an alarm in the status and a warning in the log. It needs format 5.
The two are not joined or closed: only an operator knows which to keep.

**Test.** `FirstStartTest.aPeerThatServesAnotherClusterUnderTheSameCredentialsIsAnAlarm`.
