"""Members whose only answering --join address is in a copy of the cluster, except under CONTROL=1."""
import signal
import time

from harness import IS_CONTROL, Cluster, allocate_ip, drop_packets, expect, poll_until, stop_dropping_packets, stop_members, wait_until
from lib_known import create_cold_copy, read_page, start_follower


def move_voters(cluster):
    """Give the stopped voters new addresses, which a copy that was taken before does not know."""
    for voter in cluster.voters:
        voter.ip = allocate_ip()


def start_gateway_beside_copy(moves_production=False, restarts_copy=False):
    """Return production, and a gateway whose new connections to it are dropped."""
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("common", 5)
    copy = create_cold_copy(cluster).start_until_ready()
    if moves_production:
        move_voters(cluster)
    if restarts_copy:
        stop_members(copy.voters)
        copy.start_until_ready()
    cluster.start_until_ready().voters[0].append_events("payment", 5)
    copy.voters[0].append_events("load-test", 20)
    gateway = cluster.add_member("gateway")
    gateway.flags = ["--join", copy.voters[0].address]
    production_ips = ", ".join(voter.ip for voter in cluster.voters)
    if not IS_CONTROL:  # The voters keep their open connections to each other.
        drop_packets(f"ip daddr {{ {production_ips} }} tcp dport 7400 tcp flags == syn")
    gateway.start_process()
    return cluster, gateway


def check_gateway_waits_for_production(**options):
    """options are those of start_gateway_beside_copy."""
    cluster, gateway = start_gateway_beside_copy(**options)
    poll_until(gateway.is_ready, 15)
    receipt = gateway.try_append(5, "payment-during-outage")
    if not IS_CONTROL:
        stop_dropping_packets()
    if receipt:
        cluster.voters[0].expect_events(receipt, "in production")
    return "the gateway acknowledges no append in the copy"


def is_disputed(member):
    """Return whether member has logged that most of its --join addresses are in another cluster."""
    return "serves nothing until it is restarted" in member.log_path.read_text()


def restart_if_disputed(member):
    if is_disputed(member):
        stop_members([member], signal.SIGTERM)
        member.start_with_flags(*member.process.args[2:])


def restart_follower_beside_copy(moves_production=False):
    """Return production with its first two voters stopped, a follower whose cache both clusters hold, and production's events."""
    cluster = Cluster().start_until_ready()
    follower = cluster.create_replacement(cluster.voters[0])
    follower.name = "follower"
    start_follower(follower, cluster.voters[:2])
    acknowledged = cluster.voters[4].append_events("common", 10)
    wait_until(lambda: read_page(follower, "limit=1000") == acknowledged, "the follower to serve the production events")
    time.sleep(2)
    stop_members([follower], signal.SIGTERM)
    copy = create_cold_copy(cluster).start_until_ready()
    copy.voters[0].append_events("load-test", 20)
    if moves_production:
        move_voters(cluster)
    cluster.start_until_ready()
    if not IS_CONTROL:
        stop_members(cluster.voters[:2])
    acknowledged |= cluster.voters[4].append_events("payment", 10)
    start_follower(follower, [*cluster.voters[:2], copy.voters[0]])
    return cluster, follower, acknowledged


def check_follower_waits_for_production(**options):
    """options are those of restart_follower_beside_copy."""
    _, follower, acknowledged = restart_follower_beside_copy(**options)
    shown = poll_until(lambda: read_page(follower, "from=10&limit=10"), 15) or {}
    expect(shown.items() <= acknowledged.items(), f"the follower shows {shown.get(10)} at offset 10, expected {acknowledged[10]}")
    return f"the follower returned {len(shown)} production events"
