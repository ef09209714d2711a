"""A cluster with credentials, and the commands of security.md's rotation of the token key."""
import signal

from harness import QUORLOG, require, run_required, signal_members, wait_until
from lib_guards import SecureCluster, send_http

VALIDITY = ("--valid-for", "2160h")


def count_reloads(member):
    return member.log_path.read_text().count("reloaded the credentials")


class RotatingCluster(SecureCluster):
    def rotate_key(self, step):
        run_required(QUORLOG, "credentials", "rotate", step, *(["--only", "token"] if step == "prepare" else []))
        previous_counts = {member: count_reloads(member) for member in self.members}
        signal_members(self.members, signal.SIGHUP)
        wait_until(lambda: all(count_reloads(member) > count for member, count in previous_counts.items()), "every member to reload its credentials")

    def run_token_command(self, *arguments):
        """Return the standard output, and the ID if the command creates a token."""
        result = self.run_admin_command("token", *arguments)
        require(result.returncode == 0, f"token {arguments[0]}: {result.stderr}")
        return result.stdout.strip(), (result.stderr.split() or [""])[-1].strip(".")

    def append_event(self, token):
        return send_http(self.gateways[0], token, "POST", "/v1/events", b"scan", {"Idempotency-Key": "scan"})[0]
