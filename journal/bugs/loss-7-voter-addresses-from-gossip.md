# A member without a leader followed a copy of the cluster that gossip listed

**Found by** an independent model tester.

**Symptom.** One reused IP address merged the gossip lists of production and a test copy. A gateway that then started during an outage followed the copy,
and acknowledged appends that production never had. Before it had a leader, it also named the copy's gateways to Kafka clients.

**Cause.** `selectAddressLocked` took the voters' addresses from gossip until a leader had stated them. The check of Kafka brokers and that of the Go client
compare stated addresses, so they passed everything meanwhile.

**Fix.** A member takes the voters' addresses from the `--join` addresses that it has chosen, which now state them without a leader and at every feature level.
It neither starts nor answers gossip until one names a voter. Credentials play no part in this, because a copy has the same.

The commands had the same mistake: `token revoke` revoked in the copy, and `status`, `recover` and `transfer-leader` addressed its voters. They now take the addresses
from the status of the member that they ask, and reject a voter from gossip that has other peers. A follower or gateway of an earlier release gives no such addresses.

**Cost.** A member whose `--join` addresses name no voter waits for them, where gossip might have found one. Members of v0.1.0 state no addresses,
so gossip still supplies them while the seeds or the leader run that release.

**Tests.** `TestNewMemberDialsNoAddressThatOnlyGossipLists`, and the cases `member_started_without_leader_follows_copy`, `member_without_leader_names_brokers_of_copy` and `commands_use_voter_of_copy`.
