"""What healthy servers' clients see while a mate is paused, starved or killed. See docs/bench.md."""
