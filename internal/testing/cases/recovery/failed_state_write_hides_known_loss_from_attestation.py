#!/usr/bin/env -S python3 -B
"""Steps: two voters are down, and the other three acknowledge a payment. Two of the three lose power and are slow to return. The third is only killed,
so its freshness marker still names the payment's batch, and one bit of the payment flips on its disk. At its next start, the first write of a state
file fails with EIO, so it exits, and is started again with the two rebooted voters that lack the payment. The operator runs
`quorlog recover --attest-not-restored`. The two missing voters then return with intact disks.
Expected (C26, C22, B1): the marker proved the loss, and an attestation "does not override a known loss", so the payment keeps its offset.
Control: the write does not fail, and the voter is killed after 3 s instead. It needs strace."""
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, require, run_case, stop_members
from lib_damaged_payment import PAYLOAD, attest_without_intact_copies, start_uncompressed_cluster
from lib_known import cut_power, flip_payload_bit


def start_with_failing_state_write(voter):
    wrapper = Path("quorlog-with-write-error").resolve()
    wrapper.write_text(f'#!/bin/sh\nexec strace -f -qq -o /dev/null -P "{voter.data_directory}/state-1" -e trace=pwrite64 -e inject=pwrite64:error=EIO "{QUORLOG}" "$@"\n')
    wrapper.chmod(0o755)
    voter.executable = wrapper
    voter.start_process()
    voter.executable = QUORLOG
    require(voter.process.wait(30) != 0, f"{voter.name} did not exit with an error")


def check_payment_survives():
    _, (leader, second, damaged, *lagging) = start_uncompressed_cluster()
    acknowledged = leader.append_events("before", 5)
    time.sleep(1)
    cut_power(lagging)
    acknowledged |= leader.append_events("payment", 1, PAYLOAD)
    time.sleep(1)
    cut_power([leader, second])
    stop_members([damaged])
    flip_payload_bit(damaged, PAYLOAD)
    if IS_CONTROL:
        damaged.start_process()
        time.sleep(3)
        stop_members([damaged])
    else:
        start_with_failing_state_write(damaged)
    attest_without_intact_copies(damaged, lagging, [leader, second])
    leader.expect_events(acknowledged, "after the attestation")
    return "the payment kept its offset"


run_case(check_payment_survives)
