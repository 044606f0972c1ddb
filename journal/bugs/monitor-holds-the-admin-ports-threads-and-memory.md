# A monitor can hold the admin port's threads, and much memory

**Found by** a model that read the admin routes. It was not shown on a server.

**Cause.** Everyone who had signed in shared the administrators' 64 threads, and the overflow went to the two that serve the metrics. `/api/lacking` waits for up to four minutes, and on a read-only server it waited a minute for each token.
`/api/slice` and `/api/rows` kept 16 bytes for each entry of any range.

**Fix.** Each account that is no administrator has a lane of eight threads to itself. A ticket says whether an administrator signed in, since the port's thread reads no entry. One of 0.8.0 does not, and counts as an administrator's.
Refusing requests beyond a share was the other option, but `verify` sends one request for each read-only server at once.
A slice ends after 262,144 entries whatever is asked, and a comparison goes on from the lowest end. A read-only server waits once for all tokens.

**Tests.** `HttpPortTest.anAccountsLongWaitsDelayNobodyElse` and `DigestsTest.noRequestHoldsMoreThanOneSlice`.
