# Four sign-in rules took a sign for the fact

Each was found by reading, and now has a test in `FirstSignInTest` or `StrongSignInTest`.

| The rule assumed | What went wrong | Now |
|---|---|---|
| A password that the old directory takes is the current one. | Active Directory takes the previous one for an hour, and so does a server that is behind. That one was stored for good. | The bind also reads `pwdLastSet`. A recent one stores nothing, and one behind the followed value passes the server over. |
| An account with a reader role is a program. | A person in the readers' group needed no code, be she an administrator. | Only an account with no other role is excused. |
| An account's secrets are in its own entry. | OpenLDAP keeps a token in another entry, which a subtree administrator could rewrite. | A token and its parameters are guarded like the role's holder. |
| Sign-ins are recorded from the last write of `ratchetMaxIdle`. | Making the limit stricter woke every dormant account. | A change keeps the first time in `ratchetIdleSince`. |

Storing the doubtful password and asking again later was considered. It needs a second state for a password on every server, and its keys would have reached the KDC meanwhile.

The first sign-in over TLS had never been run, and works. The SDK checks no name when the URL has a loopback address, so a test of the name must use `localhost`.
