#!/usr/bin/env -S python3 -B
"""Steps: the voters of a secure cluster are 70 ms of round trip apart. A firewall lets a gateway reach only two voters, which do not lead. The gateway
appends through those. It is then restarted. All five voters keep their quorum.
Expected (docs/write-path.md: a member sends its appends through a voter that hears the leader): the restarted gateway acknowledges an append.
Control: no firewall."""
from harness import IS_CONTROL, drop_packets, expect, poll_until, require, run_case, stop_members, wait_until
from lib_guards import SecureCluster, send_http
from lib_voters import delay_packets_to

ONE_WAY_DELAY_MS = 35


def check_restarted_gateway_appends():
    cluster = SecureCluster().start_until_ready()
    gateway, token = cluster.gateways[0], cluster.create_token("depot", "--scope", "append")
    delay_packets_to(cluster.voters, ONE_WAY_DELAY_MS)
    leader, responses = cluster.find_leader(), []

    def try_append(request_id):
        responses.append(send_http(gateway, token, "POST", "/v1/events", "scan", {"Idempotency-Key": request_id}))
        return responses[-1][0] in (200, 201)

    reachable = [voter for voter in cluster.voters if voter is not leader][:2]
    if not IS_CONTROL:
        others = "{" + ",".join(voter.ip for voter in cluster.voters if voter not in reachable) + "}"
        drop_packets(f"ip saddr {gateway.ip} ip daddr {others}", f"ip saddr {others} ip daddr {gateway.ip}")
    wait_until(lambda: try_append("before-restart"), "an append through the gateway")
    # A restart shows nothing if the leadership has moved to a voter that the gateway reaches, as it can on a slow machine.
    for attempt in range(5):
        if cluster.find_leader() in reachable:
            cluster.transfer_leadership(leader)
        stop_members([gateway])
        gateway.start_process()
        expect(poll_until(lambda: try_append(f"after-restart-{attempt}"), 25),
               f"25 s after its restart, the gateway answers {responses[-1]}; /readyz passes: {gateway.is_ready()}")
        if cluster.find_leader() not in reachable:
            break
    else:
        require(False, "the leadership moved to a voter that the gateway reaches, five times")
    return f"the restarted gateway acknowledged an append; /readyz passes: {gateway.is_ready()}"


run_case(check_restarted_gateway_appends)
