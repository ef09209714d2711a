#!/usr/bin/env -S python3 -B
"""Steps: examples/node/erasure.mjs stores an address, and its `erase` gets SIGKILL between its write and its truncation of the key file. Run this case from the project's root.
Expected: the customer is erased: `read` says so, `append` is refused, and the file has no part of the keys. With CONTROL=1 `erase` completes."""
import os
from pathlib import Path

from harness import HTTP_PORT, IS_CONTROL, Cluster, expect, require, run_case, run_command, run_required

EXAMPLES_DIRECTORY = os.environ.setdefault("EXAMPLES_DIRECTORY", os.path.abspath("examples"))
COMMAND = ["node", f"{EXAMPLES_DIRECTORY}/node/erasure.mjs", ".", "c-1042"]
KILL_PREFIX = ["strace", "-f", "-o", "strace.log", "-e", "trace=ftruncate", "-e", "inject=ftruncate:signal=KILL"]


def check_erasure():
    cluster = Cluster().start_until_ready()
    os.environ |= {"QUORLOG_URLS": f"http://{cluster.voters[0].ip}:{HTTP_PORT}", "UV_USE_IO_URING": "0"}
    run_required(*COMMAND, "create")
    run_required(*COMMAND, "append", "move-1", "Hamburg")
    keys = Path("c-1042.key").read_bytes()
    erasure = run_command(*([] if IS_CONTROL else KILL_PREFIX), *COMMAND, "erase")
    require((erasure.returncode == 0) == IS_CONTROL, f"erase exited with {erasure.returncode}: {erasure.stderr}")
    expect(keys[16:32] not in Path("c-1042.key").read_bytes(), "the key file still has a part of the cipher key")
    expect("(erased)" in (result := run_command(*COMMAND, "read")).stdout, f"read printed {result.stdout!r} and exited with {result.returncode}")
    expect(run_command(*COMMAND, "append", "move-2", "Bremen").returncode != 0, "append stored an address after the erasure")
    return "the customer is erased"


run_case(check_erasure)
