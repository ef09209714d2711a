#!/usr/bin/env -S python3 -B
"""Steps: one voter is backed up. While the archive is unmounted, `voters assign` then replaces each voter's IP address with a host name of the same address.
The archive returns, and the cluster takes more events and stops. It is restored from its archive, alone and with that backup from before the switch.
Expected: `restore` lists no loss, needs no --prefer and has every event, and the manifest has the host names. With CONTROL=1 the archive stays mounted."""
import json
import os
import signal
from pathlib import Path

from harness import (IS_CONTROL, QUORLOG, Cluster, NameServer, create_archive_flags, expect, require, run_case, run_required, run_restore,
                     stop_members, wait_until)


def check_switch_changes_no_restore():
    cluster = Cluster(voter_flags=create_archive_flags(), domain="example.test")
    NameServer(cluster)
    cluster.domain = None
    acknowledged = cluster.start_until_ready().voters[0].append_events("before", 10)
    cluster.wait_until_archived(10)
    if not IS_CONTROL:
        os.rename("archive", "unmounted")
    cluster.domain = "example.test"
    for voter in cluster.voters:
        stop_members([voter], signal.SIGTERM)
        if not os.path.exists("backup"):
            run_required(QUORLOG, "backup", voter.data_directory, "--output", "backup")
        voter.start_process()
        require(not (error := cluster.run_assignment(voter, voter, "--timeout", "30s")), f"`voters assign {voter.name}` failed: {error}")
        wait_until(voter.is_ready, f"{voter.name} to be ready")
        acknowledged |= voter.append_events(voter.name, 10)
    if not IS_CONTROL:
        os.rename("unmounted", "archive")
    acknowledged |= cluster.voters[0].append_events("after", 10)
    cluster.wait_until_archived(len(acknowledged))
    stop_members(cluster.members, signal.SIGTERM)
    manifest = json.loads(Path("archive", cluster.id, "manifest").read_text().splitlines()[0])
    expect({voter["address"] for voter in manifest["voters"]} == {voter.address for voter in cluster.voters}, f"the manifest is {manifest}")
    result = run_restore("--json", "--archive", "archive", "--source", "backup", "--data-dir", "with-backup", accepts_unproven=False)
    expect(result.returncode == 0 and json.loads(result.stdout)["end_offset"] == len(acknowledged), f"restore printed {result.stdout}{result.stderr}")
    expect(not (message := cluster.restore_voters()), f"restore failed: {message}")
    cluster.start_until_ready().voters[0].expect_events(acknowledged, "after the restore")
    return "restore asked nothing, and returned every event"


run_case(check_switch_changes_no_restore)
