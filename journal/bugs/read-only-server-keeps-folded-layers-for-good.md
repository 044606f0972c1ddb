# A read-only server kept its folded layers for good

**Found by.** A model, reading the code while it fixed another bug of old layers.

**How it showed.** In a unit test, a layer that had been folded for 15 days was still there. The manual allows 14 days, and a bounded size. It was not tried on a real server.

**Cause.** A store keeps the layers that stand in for its journal, and only a replica told it which those are. A read-only server has none, so all counted as needed.

**Fix.** Its copy says, as it opens, that none is needed.

**Test.** `CopyLayersTest`.
