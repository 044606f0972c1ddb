# A change that was too large to send stopped its server for good

[One change could be too large for other servers](change-too-large-for-its-cluster.md) tells of this case, and of another with the same cause.
