# What a definition used to be

**Status:** partly replaced by [Recording what an edit meant](what-an-edit-meant.md).

Two things need the schema's past. A removal ends other spellings of its value only [if today's equality rule held when it was made](bugs/new-description-brings-back-a-deleted-value.md).
A read rule must find an attribute that [another site has renamed](bugs/rule-misses-an-attribute-renamed-in-a-cut.md).

| Option | Verdict |
|---|---|
| Each removal carries its rule | Not built. It is exact, but changes the stored form of every removed value, and says nothing of those that 0.4.0 wrote. |
| A change to `cn=schema` records the rules that it keeps | Not built. It needs a hidden attribute, and again misses the changes of 0.4.0. |
| Judge each removal by the rule of its time | Not built. A definition has only its last stamp, so exact, plain and exact again reads as plain from the start, and a saved value would vanish. |
| **Read the removed definitions, and take the last change of the rule** | Chosen: `FormerTypes`. Nothing new is stored. |

Where the stamps leave doubt, the later time is taken, so that a spelling may show again but no saved value is hidden. They do not say when a removed definition was added.
So a rule for numbers, times, telephones or DNs that follows another rule, or a stand-in, counts only from its definition's last change.

A rule follows a removed definition only to hide. An OID can be used again for something else, and a rule for anonymous callers must not open that.
