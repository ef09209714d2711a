#!/usr/bin/env -S python3 -B
"""Steps: one voter is down, and one has a stalled disk. A third is killed while it writes a payment that is padded with 1,024 zeros together with a later event. It restarts with a
stalled disk, and acknowledges the payment, which its log has. All hosts lose power, and one bit of the payment flips on that disk. The two other hosts with
the payment are slow to return, and the operator gives the --attest-not-restored that the statuses ask for. The two missing voters then return.
Expected: with one damaged disk, the payment stays at its offset. The cluster may wait for the missing voters.
Control: the same bit flips, but the padding is spaces."""
import concurrent.futures
import time

from harness import IS_CONTROL, require, run_case, stop_members, wait_until
from lib_damaged_payment import PAYLOAD, attest_without_intact_copies, start_uncompressed_cluster
from lib_known import cut_power, flip_payload_bit, start_with_delay


def has_payload(segment, payload):
    with open(segment, "rb") as file:
        return payload in file.read(1 << 20)


def check_payment_survives():
    cluster, (leader, second, damaged, *lagging) = start_uncompressed_cluster()
    acknowledged = leader.append_events("before", 5)
    time.sleep(1)
    segment = max((damaged.data_directory / "log").glob("*.seg"))
    stop_members([damaged])
    start_with_delay(damaged, [segment], "fdatasync", "delay_exit=600000")
    wait_until(damaged.is_ready, "the voter with the slow disk to be ready")
    # This voter answers heartbeats, so the leader stays in office during the restart.
    stop_members(lagging[:1])
    start_with_delay(lagging[0], (lagging[0].data_directory / "log").glob("*.seg"), "pwrite64", "delay_enter=8000000")
    wait_until(lagging[0].is_ready, "the voter with the stalled disk to be ready")
    stop_members(lagging[1:])
    acknowledged |= leader.append_events("slow", 1)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(leader.try_append, 1, "first", b"occupies-the-disk")
        wait_until(lambda: has_payload(segment, b"occupies-the-disk"), "the first write")
        payment = executor.submit(leader.try_append, 40, "payment", PAYLOAD + (b" " if IS_CONTROL else b"\0") * 1024)
        time.sleep(0.15)
        executor.submit(leader.try_append, 1, "later", b"later" * 200)
        wait_until(lambda: has_payload(segment, PAYLOAD), "the write of the payment")
        stop_members([damaged])
        start_with_delay(damaged, [segment, damaged.data_directory / "synced"], "pwrite64", "delay_enter=5000000")
        wait_until(damaged.get_status, "the restart")
        executor.submit(leader.try_append, 1, "last")
        receipt = payment.result()
        require(receipt, "the payment was not acknowledged")
        cut_power(cluster.voters)
    acknowledged |= receipt
    flip_payload_bit(damaged, PAYLOAD)
    attest_without_intact_copies(damaged, lagging, [leader, second])
    leader.expect_events(acknowledged, "after a true attestation")
    return "the payment kept its offset"


run_case(check_payment_survives)
