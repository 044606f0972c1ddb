# A read-only server kept a wrong boot time through a cut

- **Found by:** a model, testing real servers after reading a fix. No release had it.
- **How it showed:** It started in a cut with a slow clock, which was then put right. An ended account still signed in.
- **Cause:** It went by its uptime alone, though no source had told it the time.
- **Fix:** Until a source has, the clock that has gone further counts, as in 0.6.0. A fast clock that is set back is still ignored.
- **Test:** `SourceClockTest`.
