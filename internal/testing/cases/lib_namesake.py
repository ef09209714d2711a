"""Production beside a copy whose voter-1 has the address of its namesake, except under CONTROL=1."""
import time

from harness import IS_CONTROL, Cluster, are_ready, expect, list_states, list_warnings, poll_until, start_members, stop_members
from lib_known import create_cold_copy


def check_production_resumes(stopped_copy_count):
    """stopped_copy_count of the copy's voters stop before production starts."""
    cluster = Cluster().start_until_ready()
    acknowledged = cluster.voters[0].append_events("common", 5)
    copy = create_cold_copy(cluster)
    if not IS_CONTROL:
        copy.voters[0].ip = cluster.voters[0].ip
    copy.start_until_ready().voters[1].append_events("load-test", 20)
    stop_members(copy.voters[5 - stopped_copy_count:])
    time.sleep(3)  # A voter that has just started refuses every peer at a former address.
    voters = cluster.voters[1:]
    start_members(voters)
    is_ready = poll_until(lambda: are_ready(voters), 25)
    context = f"production's voters are {list_states(voters)}, and the copy's {list_states(copy.voters)}; warnings: {list_warnings(voters)}"
    expect(is_ready, f"after 25 s, {context}")
    receipt = voters[0].try_append(10, "payment")
    expect(receipt, f"production acknowledges no append; {context}")
    for voter in voters:
        expect(voter.read_request_ids() == acknowledged | receipt, f"{voter.name} has {voter.read_request_ids()}; {context}")
    return "production resumed"
