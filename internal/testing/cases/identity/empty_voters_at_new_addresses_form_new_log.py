#!/usr/bin/env -S python3 -B
"""Steps: all five voters are recreated on new hosts, with the same names and --archive and new IP addresses. Their volumes are not mounted, so the data
directories are empty. A producer sends an archived request ID again.
Expected: no new log forms beside the archived cluster that had the same voter names. The voters wait, exit, or recover the archived events.
Control: the voters keep their addresses."""
import shutil

from harness import IS_CONTROL, Cluster, allocate_ip, create_archive_flags, expect, list_warnings, run_case, start_members, stop_members


def check_no_new_log_is_formed():
    cluster = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    acknowledged = cluster.voters[0].append_events("payment", 50)
    cluster.wait_until_archived(50)
    stop_members(cluster.voters)
    for voter in cluster.voters:
        shutil.rmtree(voter.data_directory)
        voter.replace_runtime_directory()
        voter.ip = voter.ip if IS_CONTROL else allocate_ip()
    start_members(cluster.voters)
    receipt = cluster.voters[0].try_append(12, "payment-49", b"payment-49")
    expect(receipt.items() <= acknowledged.items(), f"payment-49 was acknowledged at offset 49, and is now stored again at {list(receipt)}; the log has "
           f"{len(receipt and cluster.voters[0].read_request_ids())} of 50 events; status warnings: {list_warnings(cluster.voters)}")
    return f"no new log formed; receipt: {receipt}"


run_case(check_no_new_log_is_formed)
