"""Makes the leader lose the last batches of Kafka producers, which are only in its memory."""
import signal

from harness import are_ready, start_members, stop_members, wait_until
from lib_kafka import append_lines, create_cluster

FIRST_TABLE_ENTRY_COUNT = 16_384


def create_single_voter_cluster():
    cluster = create_cluster(gateway_count=1)
    cluster.voters = cluster.voters[:1]
    cluster.members = cluster.voters + cluster.gateways
    return cluster


def flush_index(cluster):
    def read_manifest():
        path = cluster.voters[0].data_directory / "index/manifest"
        return path.read_bytes() if path.exists() else b""

    previous_length = len(read_manifest())
    append_lines(cluster, "filler", range(2 * FIRST_TABLE_ENTRY_COUNT))
    wait_until(lambda: len(read_manifest()) > previous_length, "a run in the index's manifest")


def restart_voter(cluster):
    stop_members(cluster.voters, signal.SIGTERM)
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.members) and cluster.gateways[0].try_append(2), "an append after the restart")
