# An import shows what OpenLDAP's access lines hid

**Found by** a model that tested the cutover and the import against real servers.

**How it showed.** `init` was given `cn=config` with lines that hid a telephone number and a unit. It succeeded, and everyone read both.

**Cause.** Only the schema of that file was read.

**Fix.** `OldAccessLines` finds the lines that keep anything but secrets from some account, and `init` stops at them unless they are accepted. They are not translated: their order, filters and patterns have no match in read rules.

**Test.** `OldConfigTest`.
