# A read-only server with a full disk stayed closed after a restart

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** It failed to open its store every 2 s.
- **Cause:** The store writes as it opens, and nothing kept room for that.
- **Fix:** A file holds 8 MB, and twice the steps that a start would apply again. The server frees it to open, and then takes back what is left. A program that takes the space in that moment can still stop the start.
- **Test:** `CopyLayersTest` checks the reserve, but fills no disk. The script that showed it passes.
