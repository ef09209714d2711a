#!/usr/bin/env -S python3 -B
"""Steps: voter-5 is down while the four others move one at a time. It is killed once during its recovery, and starts again with its old --voters.
Later, while a gateway is cut off, three voters move again and the two others reboot. The links return.
Expected: voter-5 finds its peers, and the gateway follows the voters that it can still reach."""
import signal

from harness import Cluster, are_ready, drop_packets, expect, list_warnings, poll_until, run_case, stop_dropping_packets, stop_members, wait_until
from lib_known import cut_power, start_until_incarnation_is_written


def check_gateway_rejoins():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("first", 3)
    absent = cluster.voters[4]
    old_flags = absent.process.args[2:]
    stop_members([absent], signal.SIGTERM)
    for voter in cluster.voters[:4]:
        cluster.move_voter(voter)
    absent.replace_runtime_directory()
    start_until_incarnation_is_written(absent)
    stop_members([absent])
    absent.start_with_flags(*old_flags)
    expect(poll_until(absent.is_ready, 20), f"{absent.name} has not found the moved voters: {list_warnings([absent])}")
    gateway.append_events("second", 3)

    drop_packets(f"ip saddr {gateway.ip}", f"ip daddr {gateway.ip}")
    for voter in cluster.voters[:3]:
        cluster.move_voter(voter)
    for voter in cluster.voters[3:]:
        cut_power([voter])
        voter.start_process()
        wait_until(lambda: are_ready(cluster.voters), f"the voters after the reboot of {voter.name}")
    stop_dropping_packets()
    expect(gateway.try_append(20), f"after 20 s the gateway warns: {list_warnings([gateway])}")
    return "the gateway rejoined"


run_case(check_gateway_rejoins)
