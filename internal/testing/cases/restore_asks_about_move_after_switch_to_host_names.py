#!/usr/bin/env -S python3 -B
"""Steps: a rolling restart replaces the IP addresses in --voters and --advertise with host names of the same addresses. No voter moves. The cluster
changes its leader, takes more events, stops, and is restored from its archive. CONTROL=1 restarts with unchanged flags.
Expected: `restore` needs no --prefer, because no copy ran and the voters did not move at once."""
import signal

from harness import IS_CONTROL, QUORLOG, Cluster, NameServer, create_archive_flags, expect, run_case, run_required, stop_members, wait_until


def check_restore_needs_no_choice():
    cluster = Cluster(voter_flags=create_archive_flags(), domain="example.test")
    gateway = cluster.add_member("gateway")
    NameServer(cluster)
    cluster.domain = None
    acknowledged = cluster.start_until_ready().voters[0].append_events("before", 10)
    cluster.wait_until_archived(10)
    cluster.domain = None if IS_CONTROL else "example.test"
    for voter in cluster.voters:
        stop_members([voter], signal.SIGTERM)
        voter.start_process()
        wait_until(voter.is_ready, f"{voter.name} to be ready")
        acknowledged |= gateway.append_events(voter.name, 10)
        cluster.wait_until_archived(len(acknowledged))
    run_required(QUORLOG, "transfer-leader", "--servers", cluster.servers)
    acknowledged |= gateway.append_events("after", 10)
    cluster.wait_until_archived(len(acknowledged))
    stop_members(cluster.members, signal.SIGTERM)
    expect(not (message := cluster.restore_voters()), f"restore failed: {message}")
    cluster.start_until_ready().voters[0].expect_events(acknowledged, "after the restore")
    return "restore returned every event"


run_case(check_restore_needs_no_choice)
