# During an upgrade, a conditional write beat a plain one that it never saw

**Found by** a model, with a recorder of mixed writes during a rolling upgrade from 0.7.0. It was never released.

**How it showed.** The owner was upgraded, and one server was not. A site that was cut off saved a password, a lock and the removal of a member. The other side then wrote each on a condition, and those writes stood after the heal. 0.7.0 keeps the plain ones. With all sites in reach, a conditional write of a DN value also beat two plain ones that had waited in a pipeline.

**Cause.** [Steps](../one-order-of-writes.md#steps) need format 6, and the [least versions](../least-versions.md) that they replace had been deleted. So all but a replace of an ordinary attribute took the clock's version. A read-only server that is down can hold the old format for days.

**Fix.** `LeastVersions` places these writes until the cluster has format 6, and can go with the next format. Single values of ordinary attributes get least versions too, so 0.7.0's repeating of a whole set did not have to come back.

**Test.** `ConditionalEditsTest.DuringTheUpgrade`.
