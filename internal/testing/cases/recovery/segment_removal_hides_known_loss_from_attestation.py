#!/usr/bin/env -S python3 -B
"""Steps: a cluster has an archive. Two voters are down, and the other three acknowledge a payment. Retention then removes an old segment, as usual.
Two of the three lose power and are slow to return. The third is only killed, so its freshness marker still names the payment's batch, and one bit
of the payment flips on its disk. It starts with the two rebooted voters that lack the payment, and the operator runs
`quorlog recover --attest-not-restored`. The two missing voters then return with intact disks.
Expected (C26, B1): the marker proves the loss, and an attestation "does not override a known loss", so the payment keeps its offset.
Control: the third voter starts once more before the same bit flips, which makes its marker cover the removal."""
import os
import time

from harness import IS_CONTROL, create_archive_flags, expect, poll_until, run_case, stop_members, wait_until
from lib_damaged_payment import PAYLOAD, attest_without_intact_copies, start_uncompressed_cluster
from lib_design import append_random_events, get_local_start_offset
from lib_known import cut_power, flip_payload_bit

EVENT_BYTES = 200 << 10


def check_payment_survives():
    cluster, (leader, second, damaged, *lagging) = start_uncompressed_cluster(*create_archive_flags("1m"), "--local-window", "1MiB")
    append_random_events(leader, "before", 10, EVENT_BYTES)  # With a window of 1MiB, each event has its own segment, and each pair its own object.
    cluster.wait_until_archived(10)
    wait_until(lambda: get_local_start_offset(damaged) == 5, f"{damaged.name} to keep only five segments")
    time.sleep(2)
    cut_power(lagging)
    (offset,) = leader.append_events("payment", 1, PAYLOAD + os.urandom(EVENT_BYTES))
    wait_until(lambda: get_local_start_offset(damaged) == 6, f"{damaged.name} to remove another segment")
    time.sleep(1)
    cut_power([leader, second])
    stop_members([damaged])
    if IS_CONTROL:
        damaged.start_process()
        wait_until(damaged.get_status, f"{damaged.name} to start")
        stop_members([damaged])
    flip_payload_bit(damaged, PAYLOAD)
    attest_without_intact_copies(damaged, lagging, [leader, second])
    request_ids = [event["request_id"] for event in poll_until(lambda: leader.read_events(f"from={offset}&limit=1"), 10) or []]
    expect(request_ids == ["payment-0"], f"offset {offset} holds {request_ids}, expected payment-0")
    return "the payment kept its offset"


run_case(check_payment_survives)
