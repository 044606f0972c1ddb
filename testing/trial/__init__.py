"""A trial on many machines. Each step is a command that the operator runs on all of them."""
