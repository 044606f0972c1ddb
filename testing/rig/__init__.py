"""Times a catch-up on one machine, with the limits of a real server."""
