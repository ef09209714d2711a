#!/usr/bin/env -S python3 -B
"""Steps: three voters resume on a true attestation, acknowledge events, and lose power. All five start, one of the three from an earlier image.
The operator, who does not know of the image, attests if a voter asks for that. In a second cluster, that voter keeps its marker, and so knows of its loss.
Expected: no voter accepts an attestation that loses events, a warning says to replace the image, and the events are readable after that.
CONTROL=1 leaves the image out."""
import shutil

from harness import (IS_CONTROL, Cluster, are_ready, clone_directory, expect, list_warnings, poll_until, require, run_case, start_members, stop_members,
                     wait_until)
from lib_known import cut_power, get_requested_attestation, run_recover


def check_image(name, is_loss_known):
    cluster = Cluster(name).start_until_ready()
    attested, imaged, absent = cluster.voters[:3], cluster.voters[2], cluster.voters[3]
    acknowledged = absent.append_events("before", 5)
    cut_power(cluster.voters)
    clone_directory(imaged.data_directory, f"images/{name}")
    start_members(attested)
    wait_until(lambda: all(map(get_requested_attestation, attested)), "three voters to ask for the attestation")
    require(run_recover(attested, "--attest-not-restored")[0] == 0, "the true attestation failed")
    wait_until(lambda: are_ready(attested), "the attested voters to be ready")
    acknowledged |= imaged.append_events("attested", 5)
    stop_members(attested)
    cut_power(attested[:2] if is_loss_known else attested)
    if not IS_CONTROL:
        clone_directory(f"images/{name}", imaged.data_directory)
    start_members(cluster.voters)
    if not poll_until(lambda: are_ready(cluster.voters), 30 if IS_CONTROL else 5):
        if is_loss_known:
            expect(poll_until(lambda: "with an empty" in str(list_warnings([imaged])), 10), f"no remedy for the image: {list_warnings(cluster.voters)}")
        else:
            wait_until(lambda: all("clone" in str(list_warnings([voter])) for voter in attested[:2]), "the two current voters to be denied")
            poll_until(lambda: not any(map(get_requested_attestation, cluster.voters)), 5)
            if run_recover(cluster.voters, "--attest-not-restored")[0] == 0:
                absent.expect_events(acknowledged, "after the attestation that the voters asked for")
        stop_members([imaged])
        shutil.rmtree(imaged.data_directory)
        imaged.start_process()
    expect(poll_until(lambda: are_ready(cluster.voters), 30), f"the cluster still waits: {list_warnings(cluster.voters)}")
    absent.expect_events(acknowledged, "after the recovery")
    stop_members(cluster.voters)


def check_last_copy_is_kept():
    check_image("silent", False)
    check_image("known", True)
    return "both clusters recovered with all events"


run_case(check_last_copy_is_kept)
