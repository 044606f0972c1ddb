# Feeding accounts that time closes

A feed withholds the hash of a barred account. But an account that ended, expired or became dormant changed with no write, so its consumer kept the hash, and a copy that checks passwords let it in. The manual admitted it.

| Option | Verdict |
|---|---|
| Save a change at that moment, as for a membership that ends. | No. Every cluster would pay for it, with or without such a feed: servers must agree who writes, and remember that it was written. A site that cannot save would not tell its consumers. And the writer must still find the times. |
| Put the next such time into the cookie, and read the whole result when it passes. | No. A million passwords that last 90 days expire every 8 s. |
| Have the feed send what closed between its cookie's date and now. | Taken. Nothing is stored or sent anew. |

A cookie is dated by the cluster's time, before any read of its pass. So whatever that pass sent with a hash closed after that date, and any server can name it.

`Closings` holds the times within a day of the present. One reading of all entries finds them, and the changed entries keep them up to date. It reads all again when the day is over, for an older cookie, and when a policy or its members change, which already makes the feed send its whole result.
It asks `Way.staysClosed` at both ends of that span, and halves it. So no second piece of code knows how the bars count time.

A copy that 0.7.0 fed may hold such hashes already. The digest of a secret reader's rights therefore differs from that release's, which sends it the whole result once.

The cost is that reading, during which such a feed waits. We have not measured it on a large directory.
