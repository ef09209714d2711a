#!/usr/bin/env -S python3 -B
"""Steps: random_power_cuts.py cuts the power of all members of a build whose fdatasync does nothing.
Expected: it reports a broken promise, or voters that cannot resume. Otherwise its power cuts drop no unsynced write, and its passes prove nothing."""
import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

SOURCE_PATH = Path("internal/storage/vfs/os.go").resolve()

with tempfile.TemporaryDirectory() as directory:
    source = SOURCE_PATH.read_text()
    assert source.count("unix.Fdatasync)") == 1, f"update the planted bug for {SOURCE_PATH}"
    Path(directory, "os.go").write_text(source.replace("unix.Fdatasync)", "func(int) error { return nil })"))
    Path(directory, "overlay.json").write_text(json.dumps({"Replace": {str(SOURCE_PATH): f"{directory}/os.go"}}))
    subprocess.run(["go", "build", "-overlay", f"{directory}/overlay.json", "-o", directory, "./cmd/quorlog"], check=True)
    settings = {"QUORLOG": f"{directory}/quorlog", "BLACKOUT_PROBABILITY": "1", "SECONDS_OF_FAULTS": "6", "GATEWAYS": "3", "FOLLOWERS": "2", "ARCHIVE": "0"}
    is_detected = False
    with subprocess.Popen([sys.executable, "-B", Path(__file__).with_name("random_power_cuts.py")], env=os.environ | settings,
                          stdout=subprocess.PIPE, text=True, process_group=0) as case:
        for line in case.stdout:
            print(line, end="")
            # Either line makes that case fail, but only after minutes of further timeouts.
            if is_detected := "VIOLATION" in line or "after a blackout the voters are" in line:
                os.killpg(case.pid, signal.SIGTERM)
                case.communicate()
                break
print("PASS: the power cuts showed the missing sync" if is_detected else "FAIL: the power cuts found no fault in a build without fdatasync")
sys.exit(0 if is_detected else 1)
