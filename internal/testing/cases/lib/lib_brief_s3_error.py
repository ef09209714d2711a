"""A restore from a mock S3 server that briefly fails the reads of one object."""
import json
import os
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit

from harness import IS_CONTROL, Cluster, allocate_ip, create_archive_flags, expect, run_restore, stop_members
from lib_design import list_objects

OUTAGE_SECONDS = 6


def start_mock_bucket(is_unavailable, error_status, error_code):
    """Serve the directory `archive` as the bucket `archive`. Return the endpoint."""
    class Handler(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def send_body(self, status_code, body, headers=None):
            self.send_response(status_code)
            for name, value in {"Content-Length": len(body), "Last-Modified": self.date_time_string(), "ETag": '"0"', **(headers or {})}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self):
            url = urlsplit(self.path)
            path, query = Path(unquote(url.path)[1:]), parse_qs(url.query)
            if "list-type" in query:
                keys = sorted(str(file.relative_to(path)) for file in path.rglob("*") if file.is_file())
                contents = "".join(f"<Contents><Key>{key}</Key></Contents>" for key in keys if key.startswith(query.get("prefix", [""])[0]))
                return self.send_body(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{contents}</ListBucketResult>".encode())
            if is_unavailable(path):
                return self.send_body(error_status, f"<Error><Code>{error_code}</Code><Message>Please try again.</Message></Error>".encode())
            contents = path.read_bytes()
            first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
            body = contents[first:last + 1]
            self.send_body(206, body, {"Content-Range": f"bytes {first}-{first + len(body) - 1}/{len(contents)}"})

    server = ThreadingHTTPServer((allocate_ip(), 9000), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://{server.server_address[0]}:9000"


def check_restore_retries_brief_error(error_status, error_code):
    cluster = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    for index in range(4):
        cluster.voters[0].append_events(f"event-{index}", 10)
        cluster.wait_until_archived(10 * index + 10)
    stop_members(cluster.members)
    affected_object, end_time = list_objects()[1], None

    def is_unavailable(path):
        nonlocal end_time
        if path == affected_object:
            end_time = end_time or time.monotonic() + OUTAGE_SECONDS
        return end_time and time.monotonic() < end_time and (IS_CONTROL or path == affected_object)

    os.environ |= {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
    endpoint = start_mock_bucket(is_unavailable, error_status, error_code)
    result = run_restore("--json", "--archive", f"s3://archive?endpoint={endpoint}", "--data-dir", "restored")
    expect(result.returncode == 0 and json.loads(result.stdout)["end_offset"] == 40,
           f"the archive has 40 intact events, and restore exited with {result.returncode}: {result.stdout}{result.stderr}")
    return "restore retried, and has every event"
