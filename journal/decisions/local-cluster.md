# The local cluster

Every test runs real PostgreSQL servers, and dozens of clusters share one machine. These decisions follow from that.

## Ports that survive a restart

A killed node must return at its address. Asking the kernel for port 0 and closing the socket gives a port from the
ephemeral range, which any outgoing connection can take while the node is down.

| Option | Result |
|---|---|
| Port 0 | Rejected for that race. The proxies use it, because they never close their listeners |
| A loopback address per cluster | Still needs an allocator, for the addresses |
| Lock files | Needs a directory that all users can write, and stale files |
| A port outside the ephemeral range, reserved by a UDP socket with the same number | Chosen. The kernel is the allocator, and a dead process releases its ports |

The first version assumed that this range begins at 32768. On a machine where it was lower, clusters failed to start
with "Address already in use", which confirmed the race. The range is now read from the kernel.

A server still failed once with that error, during the whole test suite. The likely cause is `init`, whose
reservations end with the command although its nodes bind later. It now takes odd ports, and everything else even ones.

The probe for a foreign listener binds without listening. A listening probe could be inherited by a child that
another goroutine forks at that moment, and would then refuse the real server's bind until the child's exec.

## PostgreSQL under root

PostgreSQL refuses to run as root, and an unprivileged server cannot reach a data directory below `mktemp -d` or
`/root`. Opening the parent directories would change the user's own permissions; a capability that overrides file
permissions would give a test server far too much; user namespaces are often disabled in containers. The server
instead inherits a descriptor of its data directory and uses `/proc/self/fd/3` as `PGDATA`. `initdb`, `postgres` and
`pg_basebackup` of 15 and 18 accept that. The cost is that `SHOW data_directory` prints that path.

Backends call `setsid`, so a signal to the process group misses them. Pause and kill stop the postmaster first, then
signal the children that `/proc` lists. A killed server that is then wiped would leak its System V shared memory
segment, of which a machine has 4,096, and its files in `/dev/shm`. So the segment is unlinked before the kill, and
dynamic shared memory lives in the data directory.

## One initdb for each server

Copying one template directory would be faster, but would give every site the same system identifier, which no real
migration has. `initdb --no-sync` takes 1.1 s, and all sites run it at once. `dev up --shards 2` took 3.7 s with
placeholder nodes and used 746 MB, on a busy 32-core machine.

## Our own proxy instead of Toxiproxy

The starting design named Toxiproxy. We did not measure it. We need conditions per link, not per listener: one
bandwidth cap and one byte counter for all connections between two sites, and, for etcd, a link chosen by the
caller's source address, because etcd has no dial hook for peers. That is about 250 lines. A healthy link writes
each read straight through: one connection echoed 476 MB/s, so it relayed that much in each direction, on a busy machine.

Delay is evaluated when data leaves the queue, not when it enters, so `heal` releases 30 s of data at once and in order.

`delay` applies to the traffic into a site by default. In both directions, "30 s" would mean a round trip of 60 s
and a TLS connection of two minutes, which tests connection timeouts rather than lag.

## Load

Each transaction is a function of the seed and its index, not of the connection that sends it, so a run's keys do
not depend on timing. The Zipf distribution has an offset of 10: with an offset of 1 and an exponent of 1.1, one of
10,000 shipments would take about 15% of the scans, and its row lock, held through a synchronous commit, would
bound the whole load.
