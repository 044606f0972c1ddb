# Undo left bad values, and beat good ones

A review found these. Each is now a test beside `AuthorUndoTest`.

**It passed over its own earlier writes when it replayed an entry's past.** That is right only while every run wants the same values. An operator who undid from 02:00, and then learnt that the job began at 01:00, got both the old value and the first bad one. A second run after a heal had the same flaw.
Each write now names its undo's span. An undo within the present span counts as the author's work, and any other as someone else's word.

**One write has one version.** It had to beat the job's last change of the entry. So it also beat a good write in a cut-off site that came after the job's change of one attribute and before its change of another. Members of one group were alike.
While a site is out of reach, each version now gets a write of its own. Doing that always would turn one write to a group into thousands. Restating each attribute under its own version would remove values that the other site has added.

**A correction by delete and add was taken for two unrelated edits,** so the old surname came back beside the corrected one. It now counts as a replace, if the attribute had one value before and after the job.

**A single value was deleted in its stored form.** A disabled account shows another `userAccountControl` than it stores, so the permissive delete did nothing and was reported as done. Single values are now replaced.

**Unique values that the job had swapped blocked each other,** and with them all else in those entries, even a password to void. The dry run foresaw none of it. A holder now gives up such a value in a pass of its own.

The random tests missed all five: they had one author, one span and one server.
