"""Members whose only answering --join address is in a copy of the cluster, except under CONTROL=1."""
import signal
import time

from harness import IS_CONTROL, Cluster, drop_packets, start_process, stop_members, wait_until
from lib_known import create_cold_copy, read_page, start_follower


def start_gateway_beside_copy():
    """Return production, and a gateway whose new connections to it are dropped."""
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("common", 5)
    copy = create_cold_copy(cluster).start_until_ready()
    cluster.start_until_ready().voters[0].append_events("payment", 5)
    copy.voters[0].append_events("load-test", 20)
    gateway = cluster.add_member("gateway")
    gateway.flags = ["--join", copy.voters[0].address]
    production_ips = ", ".join(voter.ip for voter in cluster.voters)
    if not IS_CONTROL:  # The voters keep their open connections to each other.
        drop_packets(f"ip daddr {{ {production_ips} }} tcp dport 7400 tcp flags == syn")
    gateway.start_process()
    return cluster, gateway


def is_disputed(member):
    """Return whether member has logged that most of its --join addresses are in another cluster."""
    return "serves nothing until it is restarted" in member.log_path.read_text()


def restart_if_disputed(member):
    if is_disputed(member):
        stop_members([member], signal.SIGTERM)
        member.process = start_process(member.log_path, *member.process.args)


def restart_follower_beside_copy():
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
    cluster.start_until_ready()
    if not IS_CONTROL:
        stop_members(cluster.voters[:2])
    acknowledged |= cluster.voters[4].append_events("payment", 10)
    start_follower(follower, [*cluster.voters[:2], copy.voters[0]])
    return cluster, follower, acknowledged
