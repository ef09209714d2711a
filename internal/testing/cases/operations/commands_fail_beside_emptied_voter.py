#!/usr/bin/env -S python3 -B
"""Steps: the first voter in --servers restarts with an empty disk while it is cut off from the other members, so it has no list of tokens.
The operator's host reaches all five voters.
Expected: `token create`, `token revoke` and `transfer-leader` succeed through the others."""
import shutil

from harness import drop_packets, expect, run_case, start_members, stop_members, wait_until
from lib_guards import SecureCluster


def check_commands_use_other_voters():
    cluster = SecureCluster(gateway_count=0).start_until_ready()
    emptied, *others = cluster.voters
    stop_members([emptied])
    shutil.rmtree(emptied.data_directory)
    emptied.replace_runtime_directory()
    other_ips = "{ " + ", ".join(voter.ip for voter in others) + " }"
    drop_packets(f"ip saddr {emptied.ip} ip daddr {other_ips}", f"ip saddr {other_ips} ip daddr {emptied.ip}")
    start_members([emptied])
    wait_until(emptied.get_status, "the emptied voter to answer")
    wait_until(lambda: all(voter.is_ready() for voter in others), "the other voters to be ready")
    for arguments in (["token", "create", "--name", "leaked", "--scope", "append"], ["token", "revoke", "leaked"], ["transfer-leader"]):
        result = cluster.run_admin_command(*arguments, "--timeout", "30s")
        expect(result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}")
    return "all commands succeeded"


run_case(check_commands_use_other_voters)
