"""A cluster whose members still have the former addresses of most voters in --join."""
import signal
import time

from harness import IS_CONTROL, Cluster, are_ready, expect, list_warnings, start_members, stop_members, wait_until


def replace_three_voters():
    """Replace three voters, one at a time, with empty machines at new addresses. Return the cluster and the five original members."""
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("before", 5)
    originals = list(cluster.voters)
    for index, original in enumerate(originals[:3]):
        stop_members([original], signal.SIGTERM)
        cluster.voters[index] = cluster.create_replacement(original)
        cluster.voters[index].start_process()
        wait_until(lambda: are_ready(cluster.voters), f"the replacement of {original.name} to be ready")
    return cluster, originals


def start_with_voters(member, voters):
    """Start member with the addresses of voters in --join or --voters."""
    member.cluster = Cluster(member.cluster.name)
    member.cluster.voters = voters
    member.start_process()


def check_gateway_follows_moved_voters(moved_count):
    """Start a gateway without a quorum, with the first moved_count voters in --join, and then move those voters."""
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("before", 5)
    originals, gateway = cluster.voters[:moved_count], cluster.add_member("gateway")
    if IS_CONTROL:
        start_with_voters(gateway, originals)
        wait_until(gateway.is_ready, "the gateway to be ready")
    stop_members(cluster.voters[1:4], signal.SIGTERM)
    time.sleep(3)
    if not IS_CONTROL:
        start_with_voters(gateway, originals)
    wait_until(lambda: gateway.get_status().get("voters"), "the gateway to have the voters' addresses")
    time.sleep(5)
    stop_members(originals[:1], signal.SIGTERM)
    cluster.voters[:moved_count] = [cluster.create_replacement(voter) for voter in originals]
    for original, moved in zip(originals, cluster.voters):
        moved.data_directory = original.data_directory
    start_members(cluster.voters[:4])
    wait_until(lambda: are_ready(cluster.voters), "all voters to be ready")
    expect(gateway.try_append(25), f"the gateway acknowledges no append for 25 s; warnings: {list_warnings([gateway])}")
    return "the gateway appends"
