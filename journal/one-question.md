# One question serves the gate, lists, pools, voters and trims

## Problem

The design has five procedures that involve other servers: a gate's answers, a list's confirmation by voters, a claim's
session read, a proposal, and a trim. Each carries the same easily forgotten clause, "and of every later proposal that an
answering voter knows". Half of the known counterexamples are about an answer that said too little (4, 13, 14, 16, 18).

## Options

1. **A reply for each procedure**, carrying what it needs: the claims on a pool, the proposals known, a vector. This is the
   fewest round trips, and five places in which to forget something.
2. **A digest of the voter state in each confirmation**, with a pull when digests differ. It covers proposals, not claims.
3. **One question**: "tell me your journal's end once you hold (or show) mine up to u". The reply counts only when the asker
   has pulled up to that end.

We built the third (`link.Poll`) and not the others. After an answer, whatever the other server knew is in the asker's own
ledger, so every rule is a local test: "is there another claim on this pool?", "is there a later proposal?". The clause about
answering voters needs no code. It is also stricter than the design, because a rival claim counts even if no voter shows it yet.

## Cost

One more round trip for each question, and a short pull that can repeat changes that are in flight on other links. A
suspect's gate and first pool take about a dozen round trips in all. On loopback, a first start passes the gate in 0.2 to
0.3 s and has its pool 50 to 80 ms later (three cold JVMs on a busy machine, from their logs).

## Two lists with one version

A suspect writes its list at version + 2. If it is lost again before anyone confirms that, the next run draws the same
version, perhaps with other members, and the stamps pick one by the clock. So the roster keeps the *union* of the witnesses of
all lists at the top version, and a suspect asks all of them. This came from reading, not from a failing run.
