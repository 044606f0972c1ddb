# A small backlog crossed the WAN twice at a heal

**Symptom.** A backlog that was too small for layers crossed up to three times. We took it for two servers of one site that each became its WAN link. A trace of the messages showed no such thing, but two other causes.

| Cause | Fix |
|---|---|
| Both ends dial during a cut. One dial got through and the backlog began to flow. The other came a few hundred milliseconds later, won the tie, and replaced the link. All that was in flight was lost, and the site sometimes moved to a standby parent too. | A new link ends every dial to that address that has not said hello yet. The other end cannot have chosen such a one. Before, only dials older than 700 ms were ended. |
| In a site of two, each server lists a witness in another site again after the heal. That spare witness gets no stream, except that it did while the list was pending. Those 3 ms were enough to ask for the whole backlog. | A spare gets no stream either while a serving mate is on both the old list and the new. |

Each wastes at most one window of a stream, which is 0.5 or 2 MB. So neither showed in a long heal.

| Simulated crossings for each link, worst of eight ends of a 12 s cut | Two sites of two | Three sites of two |
|---|---|---|
| Neither fix | 2.50 | |
| Only the dials' | 2.50 | |
| Only the witness's | 1.00 | 1.17 |
| Both | 1.00 | 1.00 |

With backlogs of 14,000 to 28,000 changes, four of twelve heals had sent 1.39 to 1.56 times the backlog one way. Now none sends more than 1.00. `HealCrossingTest` fails without either fix.
