#!/usr/bin/env -S python3 -B
"""Steps: without an archive, cluster B is restored from a directory of A that ends at offset 4, and a reader follows B to offset 5. B is lost,
and C is restored from a directory of A that ends at offset 6. The reader resumes at offset 5, without a cluster ID.
Expected (docs/archive.md, Readers after a restore): 409, because its event 4 is not C's. CONTROL=1 also passes a directory of B to the second restore."""
import signal

from harness import IS_CONTROL, Cluster, expect, require, run_case, run_required, stop_members
from lib_known import restore_voters


def check_reader_is_refused():
    cluster = Cluster().start_until_ready()
    server = cluster.voters[0]
    first_id = server.get_status()["cluster_id"]
    server.append_events("first", 4)
    stop_members(cluster.voters, signal.SIGTERM)
    run_required("cp", "-a", server.data_directory, "outdated")
    cluster.start_until_ready()
    server.append_events("later", 2)
    stop_members(cluster.voters, signal.SIGTERM)

    require((result := restore_voters(cluster, "--source", "outdated")).returncode == 0, f"the first restore failed: {result.stderr}")
    cluster.start_until_ready()
    require(server.append_events("second", 1) == {4: "second-0"}, "the second cluster's event did not get offset 4")
    stop_members(cluster.voters, signal.SIGTERM)
    flags = ["--source", server.data_directory, "--cluster-id", first_id] if IS_CONTROL else []
    require((result := restore_voters(cluster, "--source", "old/voter-1", *flags)).returncode == 0, f"the second restore failed: {result.stderr}")
    cluster.start_until_ready()
    status_code, body = server.send_request("/v1/events?from=5")
    expect(status_code == 409, f"the read from offset 5 got {status_code}, expected 409: {body[:200]}")
    return "the reader of the second cluster was refused"


run_case(check_reader_is_refused)
