#!/usr/bin/env -S python3 -B
"""Steps: two voters are down, and the other three acknowledge a payment. All hosts lose power. One bit of the payment flips on one of its three disks, and
the two other hosts with the payment are slow to return. `quorlog recover` offers --attest-not-restored.
No disk came from an image, so the operator attests. The two missing voters then return with intact disks.
Expected: with one damaged disk, the payment stays at its offset. The cluster may wait for the missing voters.
Control: no bit flips."""
import time

from harness import IS_CONTROL, Cluster, are_ready, run_case, start_members, stop_members, wait_until
from lib_known import cut_power, flip_payload_bit, get_requested_attestation, run_recover

PAYLOAD = b"payment-of-4711-euros"


def check_payment_survives():
    cluster = Cluster(voter_flags=["--compression", "none"]).start_until_ready()
    leader = cluster.find_leader()
    second, damaged, *lagging = [voter for voter in cluster.voters if voter is not leader]
    acknowledged = leader.append_events("before", 5)
    time.sleep(1)
    stop_members(lagging)
    acknowledged |= leader.append_events("payment", 1, PAYLOAD)
    time.sleep(5)
    cut_power(cluster.voters)
    if not IS_CONTROL:
        flip_payload_bit(damaged, PAYLOAD)
    running = [damaged, *lagging]
    start_members(running)
    wait_until(lambda: all(map(get_requested_attestation, lagging)), "the voters to ask for an attestation")
    time.sleep(2)
    run_recover(running, "--attest-not-restored")
    damaged.try_append(10, "after-attestation")
    start_members([leader, second])
    wait_until(lambda: are_ready(cluster.voters), "all voters to be ready")
    leader.expect_events(acknowledged, "after a true attestation")
    return "the payment kept its offset"


run_case(check_payment_survives)
