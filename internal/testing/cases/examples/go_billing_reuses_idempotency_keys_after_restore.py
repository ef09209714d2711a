#!/usr/bin/env -S python3 -B
"""Steps: examples/billing charges for the deliveries of depots 1 and 2. The cluster is restored from an archive that lacks those of depot 2.
Depot 3 uploads, depot 2 sends its backlog again (step 5 of the restore), and billing is started again. As docs/examples.md and the program advise, a payment
provider gets each charge with the idempotency key that the program prints.
Expected: each parcel is charged once, or billing stops as the Python and Node versions do. CONTROL=1 restores from the complete archive."""
import re
from collections import Counter
from harness import *


def upload_backlog(cluster, depot):
    run_required("bin/depot", "-servers", cluster.servers, input="".join(json.dumps({"id": f"{depot}/{index}", "parcel": f"{depot}-{index}", "status": "delivered"}) + "\n" for index in range(5)))


def run_billing(cluster, end_offset):
    billing = start_process("billing.log", "bin/billing", "-servers", cluster.servers)
    wait_until(lambda: billing.poll() or cluster.voters[0].get_json("/v1/cursors/billing").get("next_offset") == end_offset, "billing to reach the end")
    has_failed = bool(billing.poll())
    stop_processes([billing], signal.SIGINT)
    return has_failed


def check_charges():
    cluster = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    for end_offset, depot in ((5, "depot1"), (10, "depot2")):
        upload_backlog(cluster, depot)
        run_billing(cluster, end_offset)
        cluster.wait_until_archived(end_offset)
        if end_offset == (10 if IS_CONTROL else 5):
            shutil.copytree("archive", "archive-at-disaster", ignore=shutil.ignore_patterns("*.tmp"))
    stop_members(cluster.members)
    shutil.rmtree("archive")
    os.rename("archive-at-disaster", "archive")
    require(not (error := cluster.restore_voters()), error)
    cluster.start_until_ready()
    upload_backlog(cluster, "depot3")
    upload_backlog(cluster, "depot2")
    if run_billing(cluster, 15):
        return "billing stopped"
    parcels_by_key = {}
    for parcel, key in re.findall(r"charge (\S+) \([a-z ]+ (\S+)\)", Path("billing.log").read_text()):
        parcels_by_key.setdefault(key, parcel)
    counts = Counter(parcels_by_key.values())
    wrong = {parcel: counts[parcel] for depot in (1, 2, 3) for index in range(5) if counts[parcel := f"depot{depot}-{index}"] != 1}
    expect(not wrong, f"charges for each parcel, expected 1: {wrong}")
    return "each parcel is charged once"


run_case(check_charges, go_programs=["./examples/depot", "./examples/billing"])
