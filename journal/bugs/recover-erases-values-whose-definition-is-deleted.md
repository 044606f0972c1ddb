# Recovering erased values whose definition was deleted

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** `recover` said that it left an attribute out, and erased its live values. It also erased a value for a moment if `;binary` differed, and did nothing for `cn=schema`.

**Cause.** What the copy lacked was taken for added since the backup. The definitions are operational attributes, which a whole entry leaves out.

**Fix.** An attribute that the schema lacks is not compared. `;binary` is no difference, and removals come first in the write. `cn=schema` comes with its definitions.

**Test.** `RecoverValuesTest`
