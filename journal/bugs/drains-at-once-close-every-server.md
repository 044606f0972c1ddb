# Drains at once closed every server

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** A job ran `drain` for three servers together, and all three closed their ports.

**Cause.** Each command counted the others before any had announced itself.

**Fix.** A command counts again after its announcement, so of any two at least one sees the other. It then takes its own announcement back. All may be refused, which is safe; a lock would have needed the voters.

**Test.** `GuardsTest.aDrainCountsAgainBeforeItClosesAPort`
