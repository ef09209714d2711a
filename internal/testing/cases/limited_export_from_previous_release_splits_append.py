#!/usr/bin/env -S python3 -B
"""Steps: a secure cluster of v0.2.0 has an atomic append of 4 events. This release's `read --topic --limit 2` exports a part of it with a token that is limited
to the topic, and its `append` imports that into a new cluster. The whole topic is then copied with an admin's token.
Expected: the destination gets all 4 events, and the part can still be imported with --request-id.
With CONTROL=1 the source runs this release."""
import json
import os
import shutil
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, expect, require, run_case, run_command, run_required, wait_until
from lib_guards import ADMIN_DIRECTORY, SecureCluster, send_http
from lib_known import set_voter_count
from lib_partial_export import OLD_EXECUTABLE, OLD_RELEASE


def check_append_stays_atomic():
    source, destination = SecureCluster(), set_voter_count(Cluster("destination"), 1)
    for member in [] if IS_CONTROL else source.members:
        member.executable = os.path.abspath(OLD_EXECUTABLE)
    source.start_until_ready(), destination.start_until_ready()
    wait_until(lambda: source.run_admin_command("topics", "create", "payments", "--partitions", 1).returncode == 0, "the topic to be created")
    line = {"request_id": "transfer", "events": [{"topic": "payments", "data_text": str(index)} for index in range(4)]}
    require(send_http(source.gateways[0], source.admin_token, "POST", "/v1/appends", json.dumps(line).encode())[0] == 200, "the append failed")
    Path("billing").mkdir()
    shutil.copy(Path(ADMIN_DIRECTORY, "ca.pem"), "billing")
    Path("billing/token").write_text(source.create_token("billing", "--scope", "read", "--topics", "payments"))
    part, whole = (run_required(QUORLOG, "read", "--servers", source.servers, "--format", "jsonl", "--topic", "payments", *flags)
                   for flags in (["--credentials", "billing", "--limit", 2], ["--credentials", ADMIN_DIRECTORY]))
    errors = [run_command(QUORLOG, "append", "--servers", destination.servers, "--input-format", "jsonl", *flags, input=export).stderr
              for export, flags in ((part, []), (whole, []), (part, ["--request-id", "part"]))]
    request_ids = list(destination.voters[0].read_request_ids().values())
    expect(request_ids == ["transfer"] * 4 + ["part", "part#2"], f"the destination has {request_ids}; the imports printed {errors}")
    return f"the import of the part printed {errors[0]!r}"


run_case(check_append_stays_atomic, revisions=[OLD_RELEASE])
