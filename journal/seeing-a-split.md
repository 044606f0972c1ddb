# What status can tell that no server can

With a lab of two sites partitioned, `ratchet status --check` had nothing to object to: every server was serving, had a
witness in reach, and reported lag 0. Lag is what a server knows that it lacks, and a cut-off side knows of nothing. So the
fault that an operator most needs to see looked like perfect health.

| Option | Why not, or why |
|---|---|
| Compare the servers' vectors | They differ all the time under load, and an idle split shows no difference. |
| Have each server report the roster's members that it has not heard of lately | It hears of most only through others, so this needs new state in the core and on the wire, and old servers would not report it. |
| **Join the reported links into components** | Every report already lists its open links, so it works on 0.1.0 servers too. Links to a server whose admin port is silent still count, so that server does not make a false split. |

Prometheus cannot compute components, so its rule covers the common case only: a site with no link to any other.

The same links answer "is it dead?". A server that does not answer but still has links is running, so status does not offer
to remove it and `remove` refuses. When a whole site is silent, the operator's side of a WAN cut is far likelier than 23
deaths, and removing those servers would be the wrong step. Status used to advise that once for each of them.

The advice had been written twice, in Java for the terminal and in JavaScript for the console, and the two had drifted: only
one knew of lag, and only the other of IDs. `Diagnosis` now writes it once into the cluster report.
