#!/usr/bin/env -S python3 -B
"""Steps: voter-5 is stopped, and all directories are copied. The copy runs at new addresses, except for its voter-5, which has the stopped one's address.
All other voters of both clusters keep running. The copy's voter-5 restarts.
Expected (docs/other-histories.md): the original keeps working. CONTROL=1 omits the restart."""
import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, drop_packets, expect, list_states, list_warnings, run_case, signal_members, stop_dropping_packets, stop_members


def check_original_keeps_working():
    cluster = Cluster()
    voters, gateway = cluster.voters, cluster.add_member("gateway")
    cluster.start_until_ready()
    acknowledged = gateway.append_events("first", 3)
    stop_members(voters[4:], signal.SIGTERM)
    time.sleep(2)
    signal_members(voters[:4], signal.SIGSTOP)
    shutil.copytree("production", "copy")
    signal_members(voters[:4], signal.SIGCONT)
    copy = Cluster("copy")
    copy.voters[4].ip = voters[4].ip
    drop_packets(*(f"ip saddr {member.ip} ip daddr {voters[4].ip}" for member in [*voters[:4], gateway]))
    copy.start_until_ready().voters[0].append_events("copy", 3)
    stop_dropping_packets()
    time.sleep(4)
    for _ in range(0 if IS_CONTROL else 3):
        stop_members(copy.voters[4:], signal.SIGTERM)
        copy.voters[4].start_process()
        time.sleep(3)
    summary = f"the original's voters are {list_states(voters[:4])}, and the copy's {list_states(copy.voters)}"
    receipt = gateway.try_append(8)
    expect(receipt and voters[0].try_append(3), f"{summary}; the gateway's receipt is {receipt}: {list_warnings(voters[:1])}")
    voters[0].expect_events(acknowledged | receipt, "beside the copy")
    return summary


run_case(check_original_keeps_working)
