# An overruled undelete handed a membership to a stranger

**Found by.** A model, testing real servers after reading the code.

**How it showed.** Two sites each deleted an account. One added its name to a group and undeleted it. At the heal the other's delete held, and the next account of that name was a member.

**Cause.** An undelete under the old name left no record that it had taken the name. Only the live entry showed that, and it was gone after the heal.

**Fix.** Every undelete records that it takes its name, as a rename does.

**Test.** `OverruledUndeleteTest`. The reference model had found this, and had been made to allow it. It no longer does.
