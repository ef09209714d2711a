"""Upload a depot's scans in order. Each scan has its own request ID, so a second run stores nothing twice.

Usage: python3 examples/python/depot.py examples/depot/backlog.jsonl
"""

import json
import sys

from quorlog_http import Cluster, PermanentError, create_error, parse_json

# A request of this size takes less than the timeout on a link of 100 kbit/s.
BYTES_PER_REQUEST = 256 * 1024


def convert_scans(backlog):
    """Yield an append for each line of backlog."""
    previous_id = request_id = None
    for line_number, line in enumerate(backlog, 1):
        if line.isspace():
            continue
        try:
            scan = json.loads(line)
            if scan["id"] != request_id:
                previous_id, request_id = request_id, scan["id"]
            # A retry must repeat the same bytes, so the data is the line itself.
            event = {
                "topic": "parcel-scans",
                "key_text": scan["parcel"],
                "headers": [{"name": "status", "value_text": scan["status"]}],
                "data_text": line.strip(),
            }
        except (ValueError, KeyError, TypeError) as error:
            raise PermanentError(f"line {line_number} is not a JSON object with id, parcel and status") from error
        yield {"request_id": request_id, "after": previous_id, "events": [event]}


def group_appends(appends):
    """Yield a list of appends for each request."""
    group, byte_count = [], 0
    for append in appends:
        # `after` names only lines of the same request. The previous request has its receipts before this one is sent.
        if not any(earlier["request_id"] == append["after"] for earlier in reversed(group)):
            append["after"] = None
        group.append(append)
        byte_count += len(json.dumps(append))
        if byte_count >= BYTES_PER_REQUEST:
            yield group
            group, byte_count = [], 0
    if group:
        yield group


def send_appends(cluster, appends):
    """Return a receipt for each append."""
    body = "".join(json.dumps(append) + "\n" for append in appends).encode()
    _, response_body = cluster.send_request("/v1/appends", body)
    results = [parse_json(line) for line in response_body.splitlines()]
    # The response has status 200 even if some lines failed.
    for append, result in zip(appends, results):
        if "code" in result:
            raise create_error(result["status"], f"scan {append['request_id']}: {result['detail']}")
    if len(results) != len(appends):
        raise create_error(503, f"{len(results)} results for {len(appends)} scans")
    return results


def upload_backlog(backlog_path):
    cluster = Cluster("http://127.0.0.1:7415,http://127.0.0.1:7417")
    stored_count = duplicate_count = 0
    with open(backlog_path, encoding="utf-8-sig") as backlog:
        for appends in group_appends(convert_scans(backlog)):
            receipts = cluster.call_with_retries(send_appends, cluster, appends)
            stored_count += len(receipts)
            duplicate_count += sum(receipt["duplicate"] for receipt in receipts)
    print(f"{stored_count - duplicate_count} new, {duplicate_count} already stored")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    try:
        upload_backlog(sys.argv[1])
    except PermanentError as error:
        sys.exit(str(error))
