#!/usr/bin/env -S python3 -B
"""Steps: a billing reader has stored offset 30. The cluster is restored from an archive that ends at offset 20, and takes 20 new events. A Go program without
Config.ClusterID then starts. It first rebuilds a cache by reading from offset 0, and then resumes the billing reader at 30 on the same Client.
Expected: the billing reader is refused, because it would skip the new events at offsets 20 to 29.
Control: the program rebuilds no cache."""
import json

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, require, run_case, run_required, stop_members


def check_old_offset_is_refused():
    cluster = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    cluster.voters[0].append_events("archived", 20)
    cluster.wait_until_archived(20)
    stop_members(cluster.voters)
    cluster.voter_flags = create_archive_flags("1m")
    cluster.start_until_ready().voters[0].append_events("lost", 10)
    require(len(cluster.voters[0].read_request_ids()) == 30, "the reader did not reach offset 30")
    stop_members(cluster.voters)
    require(not (message := cluster.restore_voters("--accept-loss")), f"restore failed: {message}")
    acknowledged = cluster.start_until_ready().voters[0].append_events("payment", 20)
    require(min(acknowledged) == 20, f"the restored log ends at {min(acknowledged)}, expected 20")
    result = json.loads(run_required("bin/shared_client_readers", cluster.voters[0].address, 30, "none" if IS_CONTROL else "replay"))
    expect("error" in result, f"the reader resumed at its old offset 30 with {result.get('request_id')}, and skipped payment-0 to payment-9 without an error")
    return f"the reader is refused: {result['error']}"


run_case(check_old_offset_is_refused, go_programs=["shared_client_readers"])
