# A site saved alone while another site was in reach

**Found by.** A model, in a [trial on separate machines](../where-the-time-goes.md) of commit 3b82a4a7. It was seen once, and is **open**.

**How it showed.** Of three sites, `west` had been cut off, and had a backlog of 43M changes. In one second that cut ended and `north` was cut off, which had held the second copies of `south`.
`south` then fetched the backlog from `west`, which took 14 s. Five seconds into that, it logged that it was cut off from the other sites.
It stayed so for 3.5 minutes, and answered 135,761 writes with `saved alone`. All that time `west` saved its own writes in `south`, and got those of `south`.
It ended 55 s after `north` was healed: 3 s after `north` had mounted the backlog, and 0.2 s after the voters changed.

Each such answer was marked, and no write was lost. But a loss of `south` could have lost writes that should have been in two sites.

**Cause.** Not traced. With bf57c0ce, a plain cut of `north` left `south` saving in `west`. That run had no heal in the same second, so it does not show whether this is a regression.

**Fix and test.** None yet. These steps of `testing/trial/run` made it, with `south` 6 ms from `north`, and `west` 40 ms from both:

```text
cut west
backlog west-0
cut north
load --seconds 25
```
