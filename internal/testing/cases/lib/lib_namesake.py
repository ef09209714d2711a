"""Production beside a copy whose voter-1 has the address of its namesake, except under CONTROL=1."""
import signal

from harness import IS_CONTROL, Cluster, are_ready, expect, list_states, list_warnings, poll_until, start_members, stop_members
from lib_clone import create_clone


def check_production_resumes(stopped_copy_count):
    """stopped_copy_count of the copy's voters stop before production starts."""
    cluster = Cluster().start_until_ready()
    acknowledged = cluster.voters[0].append_events("common", 5)
    stop_members(cluster.voters, signal.SIGTERM)
    copy = create_clone(cluster)
    for voter, other in list(zip(copy.voters, Cluster("unused").voters))[0 if IS_CONTROL else 1:]:
        voter.ip = other.ip
    start_members(copy.voters)
    expect(not copy.voters[1].try_append(3, "load-test"), "the copy acknowledged an append without `cluster fork`")
    stop_members(copy.voters[5 - stopped_copy_count:])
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
