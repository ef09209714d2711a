#!/usr/bin/env -S python3 -B
"""Steps: block-level snapshots of the five volumes run a drill at the same addresses, with further elections and appends. Production then acknowledges
a payment with three voters, and loses power. One of those three returns with the drill's volume, and one of the two others with an empty disk.
Expected: the drill's longer log replaces nothing, no command vouches for it, and its voter says why it waits. With its own directory, the cluster resumes."""
import shutil

from harness import Cluster, expect, list_warnings, poll_until, run_case, start_members, stop_members
from lib_clone import run_drill
from lib_known import cut_power, describe_warnings, run_recover


def check_payment_survives():
    cluster = Cluster().start_until_ready()
    acknowledged = cluster.voters[0].append_events("common", 5)
    clone = run_drill(cluster, transfer_count=3)
    a, b, mistaken, d, e = cluster.voters
    start_members([a, b, mistaken])
    acknowledged |= a.append_events("payment", 1)
    cut_power(cluster.voters)
    own_directory, mistaken.data_directory = mistaken.data_directory, clone.voters[2].data_directory
    shutil.rmtree(e.data_directory)
    start_members(cluster.voters)

    expect(poll_until(lambda: any("clone" in warning or "copy of the cluster" in warning for warning in list_warnings([mistaken])), 15),
           f"the voter with the drill's directory warns {describe_warnings([mistaken])}")
    for flag in ("--take-over", "--attest-not-copied", "--attest-not-replaced"):
        expect(run_recover(cluster.voters, flag, mistaken.name)[0] != 0, f"`recover {flag}` succeeded")
    output = run_recover([mistaken], "--attest-not-restored")[1]
    expect(f"{mistaken.name} accepted" not in output, f"the drill's directory was attested: {output}")
    if poll_until(d.is_ready, 3):
        d.expect_events(acknowledged, "beside the drill's directory")

    stop_members([mistaken])
    mistaken.data_directory = own_directory
    mistaken.start_process()
    expect(receipt := d.try_append(20), f"the voters wait although {mistaken.name} has its own directory: {describe_warnings(cluster.voters)}")
    for voter in cluster.voters:
        expect(poll_until(lambda: voter.read_request_ids() == acknowledged | receipt, 15), f"{voter.name} has {voter.read_request_ids()}")
    return "the payment kept its offset"


run_case(check_payment_survives)
