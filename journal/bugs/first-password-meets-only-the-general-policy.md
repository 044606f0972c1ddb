# A first password meets only the general policy

**Found by** a model, reading the manual. It is open.

**How it shows.** An account is added with a short password, and then joins a group whose policy wants a longer one. The password stays good.

**Cause.** A policy is checked when a password is set. At the join only a hash is left. The same goes for any account that joins later, and for a policy that is made stricter.

**What was weighed.**

| Option | Why it was not built |
|---|---|
| Hold every first password to the strictest policy of all | It refuses adds that are right. |
| Store the password's length | It helps whoever cracks a stolen hash. |
| Check the length at each sign-in, and force a change | It would be a new feature. At an upgrade it would stop programs whose passwords are older than their policy. |

**What to do.** Add the account without a password, let it join its groups, and then set the password.
