#!/usr/bin/env -S python3 -B
"""Steps: three voters resume on a true attestation, and acknowledge an event. One of them is killed, and an empty process at its address reports to the
cold start of the other four. The owner returns verified, and hears one verified peer, so that no disk counts as lost. After a power cut it starts beside
the other three. Two voters then get directories from a clone.
Expected: the clone's directories are refused, or the event stays at its offset.
CONTROL=1 lets the owner hear a second peer."""
import struct

from harness import IS_CONTROL, Cluster, are_ready, clone_directory, list_states, poll_until, require, run_case, start_members, stop_members, wait_until
from lib_clone import create_clone
from lib_known import cut_power, get_requested_attestation, run_recover, start_with_delay, wait_until_stored


def read_epochs(voter):
    """Return the current epoch in state-1, and the known ones. They follow the last address of the vector and two booleans."""
    contents, address = (voter.data_directory / "state-1").read_bytes(), voter.cluster.voters[-1].address.encode()
    position = contents.rindex(address) + len(address) + 2
    current, count = struct.unpack_from("<QB", contents, position)
    return current, struct.unpack_from(f"<{count}Q", contents, position + 9)


def start_with_slow_state(voters):
    """No report then comes from a verified voter, so each voter takes an epoch of its own."""
    for voter in voters:
        start_with_delay(voter, [voter.data_directory / "state-1"], "fdatasync,fsync", "delay_exit=300000")


def find_voter_with_unique_epoch(voters, candidates):
    epochs = [read_epochs(voter)[0] for voter in voters]
    require(unique := [voter for voter, epoch in zip(voters, epochs) if epochs.count(epoch) == 1 and voter in candidates], f"the voters share their epochs {epochs}")
    return unique[0]


def check_clone_is_refused():
    cluster = Cluster().start_until_ready()
    attested = cluster.voters[:3]
    acknowledged = attested[0].append_events("before", 5)
    wait_until_stored(cluster.voters, "before-4")
    cut_power(cluster.voters)
    start_with_slow_state(attested)
    wait_until(lambda: all(map(get_requested_attestation, attested)), "three voters to ask for the attestation")
    require(run_recover(attested, "--attest-not-restored")[0] == 0, "the true attestation failed")
    wait_until(lambda: are_ready(attested), "the attested voters to be ready")
    acknowledged |= attested[0].append_events("attested", 5)
    wait_until_stored(attested, "attested-4")
    clone = create_clone(cluster)
    acknowledged |= attested[0].append_events("payment", 1)
    wait_until_stored(attested, "payment-0")
    owner = find_voter_with_unique_epoch(attested, attested)
    peers = [voter for voter in cluster.voters if voter is not owner]
    stop_members([owner])
    cut_power(peers)

    clone.start_until_ready()
    for _ in range(3):
        clone.transfer_leadership()
    clone.voters[0].append_events("drill", 5)
    wait_until_stored(clone.voters, "drill-4")
    stop_members(clone.voters)

    second = cluster.create_replacement(owner)
    second.ip = owner.ip
    second.start_process()
    start_with_slow_state(peers)
    def list_verified_peers():
        return [voter for voter, state in zip(peers, list_states(peers)) if state not in ("recovering", "down")]
    # All stop before an election, whose leader would assign the slot to the second process.
    verified = poll_until(lambda: all(read_epochs(voter)[0] > 1 and read_epochs(voter)[0] & 1 for voter in peers) and list_verified_peers(), 60, 0.02)
    stop_members([second, *peers])

    heard = [find_voter_with_unique_epoch(peers, verified)]
    deniers = [voter for voter in peers if voter not in heard]
    heard += deniers[:1] if IS_CONTROL else []
    start_members([owner, *heard])
    wait_until(lambda: all(read_epochs(voter)[0] in read_epochs(owner)[1] and read_epochs(owner)[0] | 1 in read_epochs(voter)[1] for voter in heard),
               "the owner and a verified peer to hear each other", 20)
    cut_power(cluster.voters)

    epoch = read_epochs(owner)[0]
    start_members([owner, *deniers])
    poll_until(lambda: read_epochs(owner)[0] != epoch, 5)
    cut_power(cluster.voters)

    for voter in cluster.voters[3:]:
        clone_directory(clone.voters[cluster.voters.index(voter)].data_directory, voter.data_directory)
    start_members(cluster.voters)
    if not poll_until(lambda: are_ready(cluster.voters), 10):
        return "the clone's directories are refused"
    attested[0].expect_events(acknowledged, "beside two directories of a clone")
    return "all events stayed"


run_case(check_clone_is_refused)
