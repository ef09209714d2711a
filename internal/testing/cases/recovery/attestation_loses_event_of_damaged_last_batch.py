#!/usr/bin/env -S python3 -B
"""Steps: two voters are down, and the other three acknowledge a payment. All hosts lose power. One bit of the payment flips on one of its three disks, and
the two other hosts with the payment are slow to return. `quorlog recover` offers --attest-not-restored.
No disk came from an image, so the operator attests. The two missing voters then return with intact disks.
Expected: with one damaged disk, the payment stays at its offset. The cluster may wait for the missing voters.
Variants: in clean_shutdown the hosts get SIGTERM first, so no write can be torn. In zero_padding the payment ends in 1,024 zeros, and the power fails at once.
Control: no bit flips; in zero_padding it flips, but the padding is spaces."""
import signal
import time

from harness import IS_CONTROL, VARIANT, run_case, stop_members
from lib_damaged_payment import PAYLOAD, attest_without_intact_copies, start_uncompressed_cluster
from lib_known import cut_power, flip_payload_bit

VARIANTS = ("power_cut", "clean_shutdown", "zero_padding")


def check_payment_survives():
    cluster, (leader, second, damaged, *lagging) = start_uncompressed_cluster()
    acknowledged = leader.append_events("before", 5)
    time.sleep(1)
    stop_members(lagging)
    padding = (b" " if IS_CONTROL else b"\0") * 1024 if VARIANT == "zero_padding" else b""
    acknowledged |= leader.append_events("payment", 1, PAYLOAD + padding)
    if not padding:
        time.sleep(5)
    if VARIANT == "clean_shutdown":
        stop_members([damaged, second, leader], signal.SIGTERM)
    cut_power(cluster.voters)
    if padding or not IS_CONTROL:
        flip_payload_bit(damaged, PAYLOAD)
    attest_without_intact_copies(damaged, lagging, [leader, second])
    leader.expect_events(acknowledged, "after a true attestation")
    return "the payment kept its offset"


run_case(check_payment_survives)
