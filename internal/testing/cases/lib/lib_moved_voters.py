"""A cluster with host names whose voters move while voter-1 is absent, and whose block-level clone takes their former IP addresses."""
import signal
import time
from pathlib import Path

from harness import (QUORLOG, Cluster, NameServer, allocate_ip, are_ready, clone_directory, expect, list_states, list_warnings, poll_until, start_members,
                     stop_members, wait_until)


class MovingCluster:
    def __init__(self):
        production, self.rehearsal = Cluster(domain="log.test"), Cluster("rehearsal", domain="log.test")
        self.name_server = NameServer(production)
        production.start_until_ready().find_leader().append_events("before", 5)
        time.sleep(2)
        self.absent_voter, self.others, self.copies = production.voters[0], production.voters[1:], self.rehearsal.voters[1:]

    def move_and_copy_others(self):
        """Leave the copies running, with their own hosts file, and the moved voters stopped."""
        stop_members(self.others, signal.SIGTERM)
        executable = Path("quorlog-rehearsal").resolve()
        for voter, copy in zip(self.others, self.copies):
            clone_directory(voter.data_directory, copy.data_directory)
            copy.ip, voter.ip, copy.executable = voter.ip, allocate_ip(), executable
            self.name_server.ips[f"{voter.name}.log.test"] = voter.ip
        namesake = self.rehearsal.voters[0]
        clone_directory(self.absent_voter.data_directory, namesake.data_directory)
        namesake.executable = executable
        Path("hosts").write_text("".join(f"{copy.ip} {copy.name}.log.test\n" for copy in self.rehearsal.voters))
        executable.write_text(f"#!/bin/sh\nexec unshare --mount sh -c 'mount --bind hosts /etc/hosts && exec {QUORLOG} \"$@\"' sh \"$@\"\n")
        executable.chmod(0o755)
        start_members(self.others + self.rehearsal.voters)
        wait_until(lambda: are_ready(self.others), "production to be ready")
        wait_until(lambda: are_ready(self.copies), "the copies to be ready")
        self.copies[0].append_events("rehearsal", 3)
        self.others[0].append_events("production", 3)
        stop_members(self.others, signal.SIGTERM)

    def check_voter_joins_production(self):
        """Append through voter-1 while production is stopped, end any SERVFAIL fault, and append again while production runs."""
        voter = self.absent_voter
        receipt = voter.try_append(6, "payment")
        expect(not receipt, f"{voter.name} acknowledged {receipt} while production was stopped; the copy has {list(self.copies[0].read_request_ids().values())[5:]}")
        expect(voter.get_status()["state"] != "recovering", f"{voter.name} has taken the clone's incarnations, and warns {list_warnings([voter])}")
        self.name_server.is_failing = False
        start_members(self.others)
        receipt = voter.try_append(30, "payment")
        expect(receipt, f"{voter.name} acknowledged no append; it is {list_states([voter])}, with the warnings {list_warnings([voter])}")
        wait_until(lambda: are_ready(self.others), "production to be ready again")
        expect(poll_until(lambda: receipt.items() <= self.others[0].read_request_ids().items(), 10), f"production lacks {receipt}")
        return f"production has {receipt}"
