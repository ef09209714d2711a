#!/usr/bin/env -S python3 -B
"""Steps: four gateways on one host share a relay. No address is a loopback address, so the relay compresses its blocks. Each gateway
gets uploads with a token of its own. Some lines are duplicates, conflicts or for a forbidden topic, and so leave their block.
Expected: this release and v0.3.0 read exactly the acknowledged appends, each at its offset and with its bytes and its writer."""
import contextlib
import http.client
import json
import random
from concurrent.futures import ThreadPoolExecutor

from harness import QUORLOG, Cluster, are_ready, expect, poll_until, require, run_case, run_required, start_members, wait_until
from lib_stress import ADMIN_DIRECTORY, secure_cluster

GATEWAY_IP, PREVIOUS_RELEASE, ROUND_COUNT = "10.9.2.1", "781a785", 12


def send_request(gateway, path, body=None):
    with contextlib.closing(http.client.HTTPSConnection(GATEWAY_IP, gateway.port + 1, timeout=60, context=gateway.tls_context)) as connection:
        try:
            connection.request("GET" if body is None else "POST", path, body, {"Authorization": f"Bearer {gateway.token}"})
            response = connection.getresponse()
            return response.status, response.read()
        except OSError as error:
            return 0, repr(error).encode()


def generate_lines(writer, round_index):
    rng, lines = random.Random(f"{writer} {round_index}"), []
    for index in range(400):
        request_id, topic, variant, draw = f"{writer}/{round_index}/{index}", "scans", 0, rng.random()
        if draw < 0.02 and round_index > 0:
            request_id, variant = f"{writer}/{round_index - 1}/{index}", rng.randrange(2)
        elif draw < 0.025:
            topic = "payments"
        texts = [f"{request_id} {variant} {number}" + " parcel scanned at the depot" * 15 for number in range(1 + index % 3)]
        lines.append({"request_id": request_id, "events": [{"topic": topic, "data_text": text} for text in texts]})
    return lines


def upload_rounds(gateway):
    """Return the acknowledged events with their offsets. An upload is repeated until each line has a final result."""
    def upload_lines(lines):
        status_code, body = send_request(gateway, "/v1/appends", "".join(json.dumps(line) + "\n" for line in lines).encode())
        results = list(map(json.loads, body.splitlines())) if status_code == 200 else []
        return all("offset" in result or result["code"] in ("request_id_conflict", "forbidden") for result in results) and results

    acknowledged = set()
    for round_index in range(ROUND_COUNT):
        lines = generate_lines(gateway.name, round_index)
        results = poll_until(lambda: upload_lines(lines), 60)
        require(results, f"an upload to {gateway.name} did not succeed within 60 s")
        for line, result in zip(lines, results, strict=True):
            for number, event in enumerate(line["events"] if "offset" in result else []):
                acknowledged.add((result["offset"] + number, line["request_id"], gateway.name, event["topic"], event["data_text"]))
    return acknowledged


def start_cluster():
    run_required("ip", "address", "add", "10.9.0.1/16", "dev", "lo")
    cluster = Cluster()
    gateways = [cluster.add_member("gateway", f"gateway-{index}") for index in range(4)]
    for index, member in enumerate(cluster.members):
        member.ip, member.port = f"10.9.1.{index + 1}" if member in cluster.voters else GATEWAY_IP, 7500 + 10 * index
    secure_cluster(cluster)
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.voters), "the voters to be ready")
    admin_flags = ["--servers", cluster.servers, "--credentials", ADMIN_DIRECTORY]
    for gateway in gateways:
        gateway.start_with_flags("--role", "gateway", "--name", gateway.name, "--listen", f"{GATEWAY_IP}:{gateway.port}",
                                 "--join", cluster.servers, "--relay", "always", *gateway.flags)
        gateway.token = run_required(QUORLOG, "token", "create", "--name", gateway.name, "--scope", "append", "--topics", "scans", *admin_flags).strip()
    for gateway in gateways:
        wait_until(lambda: send_request(gateway, "/readyz")[0] == 200, f"{gateway.name} to be ready")
    # A gateway connects to its relay after the leader's next announcement. On a slow machine it may bypass the relay, which is no fault.
    poll_until(lambda: len(run_required("ss", "-Htn", "state", "established", "src", GATEWAY_IP, "dst", GATEWAY_IP).splitlines()) >= 6, 10)
    return gateways, admin_flags


def check_log():
    gateways, admin_flags = start_cluster()
    with ThreadPoolExecutor(len(gateways)) as pool:
        acknowledged = set().union(*pool.map(upload_rounds, gateways))
    for executable in (QUORLOG, f"bin/quorlog-{PREVIOUS_RELEASE}"):
        events = map(json.loads, run_required(executable, "read", "--encoding", "text", *admin_flags).splitlines())
        stored = {tuple(event.get(name) for name in ("offset", "request_id", "writer", "topic", "data_text")) for event in events}
        expect(stored == acknowledged, f"{executable} lacks {sorted(acknowledged - stored)[:2]}, and also reads {sorted(stored - acknowledged, key=str)[:2]}")
    return f"both releases read the {len(acknowledged)} acknowledged events"


run_case(check_log, revisions=[PREVIOUS_RELEASE])
