#!/usr/bin/env -S python3 -B
"""Steps: a cluster of v0.3.0 is being upgraded, and the feature level is still 3. Two voters are down. One of the other three, which
runs the new release, is restarted with v0.3.0, as docs/upgrades.md permits. Its host does not reboot, and its runtime directory stays.
Expected: the voter rejoins, and appends resume, because three voters run and none has rebooted.
CONTROL=1 restarts that voter with the new release."""
import os
import signal

from harness import IS_CONTROL, QUORLOG, Cluster, expect, list_states, list_warnings, require, run_case, stop_members, wait_until

OLD_RELEASE = "781a785"


def restart_member(member, executable):
    stop_members([member], signal.SIGTERM)
    member.executable = executable
    member.start_process()


def check_rollback_keeps_the_quorum():
    old_executable = os.path.abspath(f"bin/quorlog-{OLD_RELEASE}")
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    for member in cluster.members:
        member.executable = old_executable
    cluster.start_until_ready()
    gateway.append_events("before", 5)
    upgraded = cluster.voters[0]
    restart_member(upgraded, QUORLOG)
    wait_until(upgraded.is_ready, "the upgraded voter to be ready")
    stop_members(cluster.voters[3:])
    gateway.append_events("three-voters", 5)
    require(upgraded.get_status()["feature_level"] == 3, "feature_level is not 3")

    restart_member(upgraded, QUORLOG if IS_CONTROL else old_executable)
    expect(gateway.try_append(30), f"no append was acknowledged for 30 s; the voters' states are {list_states(cluster.voters)}, "
                                   f"and the restarted voter warns: {list_warnings([upgraded])}")
    return "appends resumed with three voters"


run_case(check_rollback_keeps_the_quorum, revisions=[OLD_RELEASE])
