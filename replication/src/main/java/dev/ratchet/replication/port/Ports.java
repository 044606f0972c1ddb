package dev.ratchet.replication.port;

/** All that one run of a replica acts through. */
public record Ports(Host host, Disk disk, Store store, Network network) {}
