# `verify` failed when a read-only server changed its source

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** It exited 1 though all servers were equal.
- **Cause:** It reached the server through the source that it had at the start.
- **Fix:** When a comparison breaks off, it asks where the server is now and compares again, up to three times in all.
- **Test:** None in the project forces this yet. The script that showed it passes.
