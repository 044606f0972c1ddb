# An import showed a secret whose definition was deleted

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** After an export and an import, every account read it.

**Cause.** The import gave it a readable stand-in, and wrote no rule for a file that has its own.

**Fix.** An export that meets such attributes ends with a read rule for them. Hiding them in the import was tried first: it cannot tell them from stand-ins, which an export leaves out, so it hid those too.

**Test.** `ExportedRightsTest.anAttributeWithoutADefinitionStaysHidden`
