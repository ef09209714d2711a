#!/usr/bin/env -S python3 -B
"""Steps: production's voters and a gateway share 5 events, and the voters' volumes are imaged. Production acknowledges 5 more, and its voters stop, while the gateway
keeps running. All voters start from the old images, append 75 MB, and trim them. They then stop, and production's voters return with their own directories.
Expected (docs/other-histories.md, "What is checked"): the gateway follows no leader that lacks its highest batch, so it acknowledges nothing in the other history,
and it serves production again. With CONTROL=1 the other history is not trimmed."""
import signal

from harness import IS_CONTROL, Cluster, are_ready, expect, list_warnings, run_case, start_members, stop_members, wait_until
from lib_clone import create_clone
from lib_known import set_voter_count
from lib_trim import append_large_events, trim_log


def check_gateway_stays_in_production():
    cluster = set_voter_count(Cluster(), 3)
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    acknowledged = gateway.append_events("common", 5)
    stop_members(cluster.voters, signal.SIGTERM)
    clone = set_voter_count(create_clone(cluster), 3)
    start_members(cluster.voters)
    acknowledged |= gateway.append_events("payment", 5)
    wait_until(lambda: gateway.get_status().get("end_offset") == len(acknowledged), "the gateway to know the last payment")
    stop_members(cluster.voters, signal.SIGTERM)

    clone.start_until_ready()
    production_term = gateway.get_status()["term"]
    while clone.find_leader().get_status()["term"] <= production_term:
        clone.transfer_leadership()
    end_offset = max(append_large_events(clone.voters[0], "drill", 75, 1_000_000))
    wait_until(lambda: "another history" in str(list_warnings([gateway])), "the gateway to refuse the other history")
    if not IS_CONTROL:
        first_segments = [min((voter.data_directory / "log").glob("*.seg")) for voter in clone.voters]
        trim_log(clone, end_offset)
        wait_until(lambda: not any(path.exists() for path in first_segments), "the voters to remove their first segments")
    foreign_receipt = gateway.try_append(15, "late-payment")
    stop_members(clone.voters, signal.SIGTERM)

    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.voters), "production's voters to be ready")
    cluster.voters[0].expect_events(acknowledged, "in production")
    receipt = gateway.try_append(15)
    expect(not foreign_receipt and receipt, f"the gateway had refused the other history, and then acknowledged {foreign_receipt} in it; production has "
           f"{len(cluster.voters[0].read_request_ids())} events; its next append got {receipt or 'no receipt'}, and it warns {list_warnings([gateway])}")
    return "the gateway appended only to production"


run_case(check_gateway_stays_in_production)
