#!/usr/bin/env -S python3 -B
"""Steps: a gateway with credentials is paused for 3 s, while a cursor write without if_version waits in an open HTTPS connection.
Expected: the write is refused, because its client may have written a later position meanwhile, and its repetition succeeds."""
import json
import signal
import time

from harness import expect, require, run_case, signal_members
from lib_guards import SecureCluster
from lib_known import wait_until_paused


def check_write_is_refused():
    cluster = SecureCluster().start_until_ready()
    gateway = cluster.gateways[0]
    connection = gateway.create_connection(30)

    def send_write():
        connection.request("PUT", "/v1/cursors/billing?if_version=any", json.dumps({"next_offset": 0}), {"Authorization": f"Bearer {cluster.admin_token}"})

    def receive_response():
        return json.loads(connection.getresponse().read())

    send_write()
    require("version" in receive_response(), "the first write failed")
    signal_members([gateway], signal.SIGSTOP)
    wait_until_paused(gateway.process)
    send_write()
    time.sleep(3)
    signal_members([gateway], signal.SIGCONT)
    response = receive_response()
    expect(response.get("outcome") == "refused", f"the write that waited 3 s got {response}")
    send_write()
    response = receive_response()
    expect("version" in response, f"the repeated write got {response}")
    return "the write was refused, and its repetition succeeded"


run_case(check_write_is_refused)
