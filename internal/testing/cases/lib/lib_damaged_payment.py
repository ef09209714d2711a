"""The set-up and the last steps of the cases in which one disk damages an acknowledged payment, and the operator then attests."""
import time

from harness import Cluster, are_ready, start_members, wait_until
from lib_known import get_requested_attestation, run_recover

PAYLOAD = b"payment-of-4711-euros"


def start_uncompressed_cluster(*voter_flags):
    """Return the cluster, and its voters with the leader first."""
    cluster = Cluster(voter_flags=[*voter_flags, "--compression", "none"]).start_until_ready()
    leader = cluster.find_leader()
    return cluster, [leader, *(voter for voter in cluster.voters if voter is not leader)]


def attest_without_intact_copies(damaged, lagging, intact):
    """Attest while only the damaged voter and those without the payment run. Then start the intact ones."""
    running = [damaged, *lagging]
    start_members(running)
    wait_until(lambda: all(map(get_requested_attestation, lagging)), "the voters to ask for an attestation")
    time.sleep(2)
    run_recover(running, "--attest-not-restored")
    damaged.try_append(10, "after-attestation")
    start_members(intact)
    wait_until(lambda: are_ready([*running, *intact]), "all voters to be ready")
