"""A cluster with credentials, and the commands of security.md's rotation of the token key."""
import signal
import time

from harness import QUORLOG, require, run_required, signal_members
from lib_guards import SecureCluster, send_http

VALIDITY = ("--valid-for", "2160h")


class RotatingCluster(SecureCluster):
    def rotate_key(self, step):
        run_required(QUORLOG, "credentials", "rotate", step, *(["--only", "token"] if step == "prepare" else []))
        signal_members(self.members, signal.SIGHUP)
        time.sleep(1.5)

    def run_token_command(self, *arguments):
        """Return the standard output, and the ID if the command creates a token."""
        result = self.run_admin_command("token", *arguments)
        require(result.returncode == 0, f"token {arguments[0]}: {result.stderr}")
        return result.stdout.strip(), (result.stderr.split() or [""])[-1].strip(".")

    def append_event(self, token):
        return send_http(self.gateways[0], token, "POST", "/v1/events", b"scan", {"Idempotency-Key": "scan"})[0]
