# A copy of the cluster dialed the original's stored addresses

An independent model tester copied three data directories to an environment in which only their own names resolved. The copies dialed the original's other voters, and the original stored the copy's append.

**Cause.** The first fix of hang-22, which was never released, stored the voters' IP addresses in the data directory. It trusted them if the voter's own was local, which a loopback address from `/etc/hosts` is everywhere.

**Fix.** The file is in the runtime directory, which is never copied. Like the freshness marker, it counts only in the same boot and for the same data directory.

**Cost.** A voter that reboots during a DNS outage waits for its end (hang-130).

**Tests.** `TestStoredAddressesServeOnlyTheSameBootAndDirectoryWithoutDNS`, and the case `copy_uses_stored_addresses_of_original`.
