# A moving WAN link shortens the five seconds (open)

**Found by** the simulator, with `order` and the seed 420004259 on 28bb17a7. A model traced it.

**How it shows.** An idle site began to save alone 4.79 s after its line was cut, and not 5. The answers said `saved alone`, so no promise was broken.

**Cause.** The far end of the link was moving from one server to another, over a line with a round trip of 180 ms. The old end had let go 0.21 s before the cut, and the new one's first word never came. A site counts its silence from the last moment at which it had a way out, so the move and the cut made one silence.

About one seed of `order` in 1,500 fails in this way. We looked into four more, on 1a96fcac, and each had a move of the link within 0.3 s of its cut.

**Not tried.** The old end could hold on until the new one works. The checker could also count a move as the start of trouble, but it would then have to take the servers' word for it, so it is unchanged, and such seeds fail.

**Test.** None. The seed replays only on that commit.
