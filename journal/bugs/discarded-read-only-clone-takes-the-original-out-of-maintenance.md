# Leaving a discarded read-only clone out of `maintain` left out its original too

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** The command exited 0, and had run nothing for the clinic.
- **Cause:** It named the clone by the name that both share, and `--without` matched both.
- **Fix:** It names such a clone by its address, and `--without` refuses a name that several have.
- **Test:** `ReadOnlyTest`.
