# What a sign-in costs

## The problem

A search and a bind took 12% more CPU than in 0.5.0. Answers now wait for [their audit line](audit-before-answer.md), and an account has more rules to pass.

## The roofline

With `{SSHA}` and a cached entry, the kernel takes 20 to 22 µs of a sign-in, for two requests over loopback. The hash takes 0.2, and misses of the processor's caches 2.5.
So four cores can do at most about 165,000 a second. We were at 90,000, and OpenLDAP at 35,000 on the same cores.

## What changed

Rates on this host differ by a tenth from one second to the next. So each change is given by its share of a profile, with 1M entries and 64 clients.

| Change | Before | After |
|---|---|---|
| A sign-in decodes only the stamps of the password, the bars, the token and the hours | 5.6% | 2.9% |
| Each thread keeps its JSON generator, and the names are encoded once | 2.4% | 1.3% |
| The bind's name is parsed once and looked up once, where it was two or three times | not measured apart | |
| A search resolves only long attributes to learn whether the entry is slow to send | 0.7% | under 0.2% |
| A bind reads its account's groups only while some membership is not yet common | none without writes | |

The kernel's share rose from 50% to 56%. Both releases then ran on the same four cores, and took turns each second.

| Thousands a second | Each turn |
|---|---|
| Sign-ins, 0.5.0 | 94, 95, 96, 86, 108, 97 |
| Sign-ins now | 82, 91, 92, 86, 105, 88 |
| Searches, 0.5.0 | 214, 221, 279, 242 |
| Searches now | 237, 252, 312, 208 |

## What is left

The remaining 5% is the audit log's `write` and its lock, which is the price of never losing an answered sign-in's line. Netty takes 6%, the token 4%, and the cache's memory 6%. No other piece has over 1.3%.

| Tried or weighed | Result |
|---|---|
| The compiler's usual limits for inlining | About 7% less CPU, in one run. The lower limits halve the compiler's work after a revert, which matters more. |
| Remembering an account's standing | Sign-ins at a shift change are nearly all of different people. |
| Serving another turn while the audit lock is held | 77,800 against 78,900 a second, and then 78,800 against 75,900, each the mean of 20 short turns in one server. Left out. |
| One audit write for two turns | 77,000 against 75,900. Left out. |
