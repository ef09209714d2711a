#!/usr/bin/env -S python3 -B
"""Steps: examples/node/erasure.mjs appends three addresses. The second request ID ends with a CR, as when a shell script takes it from a
file with CRLF line endings. A trailing space has the same effect. Run this case from the project's root.
Expected: `read` prints every address whose append succeeded (data is readable until its key is destroyed).
With CONTROL=1 the request ID has no CR."""
import os

from harness import HTTP_PORT, IS_CONTROL, Cluster, expect, run_case, run_command, run_required

EXAMPLES_DIRECTORY = os.environ.setdefault("EXAMPLES_DIRECTORY", os.path.abspath("examples"))
COMMAND = ["node", f"{EXAMPLES_DIRECTORY}/node/erasure.mjs", ".", "c-1042"]


def check_stored_addresses_are_readable():
    cluster = Cluster().start_until_ready()
    os.environ["QUORLOG_URLS"] = f"http://{cluster.voters[0].ip}:{HTTP_PORT}"
    run_required(*COMMAND, "create")
    addresses = {"move-1": "Hamburg", "move-2" if IS_CONTROL else "move-2\r": "Bremen", "move-3": "Kiel"}
    stored = [address for request_id, address in addresses.items() if run_command(*COMMAND, "append", request_id, address).returncode == 0]
    result = run_command(*COMMAND, "read")
    printed = [line.split()[-1] for line in result.stdout.splitlines()]
    errors = [line for line in result.stderr.splitlines() if line.startswith("Error")]
    expect(printed == stored, f"append stored {stored}, and read printed {printed} and exited with {result.returncode}: {errors}")
    return f"read printed {printed}"


run_case(check_stored_addresses_are_readable)
