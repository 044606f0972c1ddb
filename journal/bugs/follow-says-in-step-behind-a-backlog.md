# `follow` says "In step" behind a backlog, and after a reload of 389-ds

**Found** by a model that tested the cutover against real OpenLDAP and 389-ds servers. After 600 edits of a large group on a slow line, "In step" stood while most of a minute of news was still queued. After the switch a leaver signed in, and so did an old password.
The same words stood for a day after 389-ds had loaded other content.

**Cause.** `SyncSearch` took the answer to a probe for proof that all earlier news had come.

**Fix.** "In step" needs [evidence](../proof-of-being-in-step.md): cookies that reach `contextCSN`, a poll, or a new listing.

**Test.** `SyncSearchTest`, in which a probe is answered and the moment proved stays where it was until each server's cookie has come.
