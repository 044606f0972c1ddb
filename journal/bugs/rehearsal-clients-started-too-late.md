# The rehearsal's clients started too late

**How it showed.** `testing/trial/rehearse` failed once at its first load: "--start-at and the warm-up after it have passed". The machine had no idle time, and its host took a quarter of the cores' time.

**Cause.** The machines agree on a start before they launch their clients, so a client had 7 s and a warm-up of 5 s to start its JVM and touch its heap. The first load comes while the tests on real processes start their own servers.

**Tried and undone.** A warm-up of 15 s changes the timing of a fault test and only makes the race rarer.

**Open.** The machines should agree on the start once every client has said that it is ready.
