# A poll by time missed changes after a start on a slow clock

**Found by** a model, testing real servers whose clocks it set or slewed.

**How it showed.** All servers lost power, and one came back a day slow. A client that polled it by `modifyTimestamp` never got an account that had been disabled.

**Cause.** Changes that the store applied before the cluster's time was known were dated by the machine's clock, or by the journal's last batch.

**Fix.** The store applies nothing until the server knows the time or its gate has heard its site. Without the time it goes by the latest clock in reach. See [a server without the time](../without-the-time.md).

**Test.** `ClockHistoriesTest.aServerWithoutTheTimeDatesNoArrivalTooEarly`.
