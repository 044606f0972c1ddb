# Following both sides

"In step" says that two directories are equal, so a change in either can make it false.

## Changes in the cluster

Every 2 seconds `follow` asks its server which of the old server's entries have changed there, by the code that serves the feed. It reads each again and copies it.
If the server has restarted, or cannot list them, it compares everything.

Refusing clients' writes while `follow` runs was the other option. The cluster would need to know when a follower has gone for good, and a reset for an account without a password must stay possible.

The list has the follower's own writes too. So each followed change costs a second read of the old server and a second comparison, which writes nothing.

A sign-in writes as well. Undoing its lockout within seconds would allow endless guesses, so such a copy spares lockouts, grace uses and stronger hashes (`SignInRecords`).
The first try knew a stronger hash by its version alone. On real servers that spared a client's new password too. It now also requires that the password's dates are unchanged.

## Hidden or gone

| What is not shown | Evidence that it is gone |
|---|---|
| A password | The entry matches `(!(userPassword=*))`. A filter on a hidden attribute matches nothing. |
| An entry of OpenLDAP or 389-ds | A read of its name gets noSuchObject with a matched DN, or finds another entry. |
| An entry of Active Directory | A tombstone, or the operator's `--max-deletes`, since tombstones expire and a revert leaves none. |

A listing asks nothing about passwords. The cluster refuses to erase one, and only that entry is then asked about.
An entry that has moved to a hidden place leaves its name free, so nothing tells it from a deleted one.
