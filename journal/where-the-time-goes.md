# Where the time goes

## The question

Written before any machine was borrowed. Where does the time go in 0.8.0, with a backlog of the changes that servers really write?
And do the trial's tools, so far only rehearsed on loopback, work on real machines?
One machine of 32 cores cannot tell: it saturates at 23 servers, holds at most three replicas of 40M entries, and cannot delay packets.
