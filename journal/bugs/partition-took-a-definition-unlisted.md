# A partition took the definition of a DN attribute, and nothing said so

**Found by.** A model, testing real servers after reading the code.

**How it showed.** One site deleted the definition of an unused attribute while another gave it a value. After the heal ordinary accounts could not read the value, and `conflicts list` was empty.

**Cause.** Only the server that takes the delete looks for values.

**Fix.** `conflicts list` names each attribute whose values are bound to entries though it no longer holds DNs. Defining it again shows the values.

**Test.** `ConflictListTest`.
