"""Requests to quorlog's HTTP API, with retries through several members.

QUORLOG_URLS lists the members' HTTP URLs, separated by commas. A secure cluster also needs
QUORLOG_TOKEN, and SSL_CERT_FILE with the path of ca.pem.
"""

import collections
import http.client
import json
import os
import sys
import time
import urllib.error
import urllib.request

RETRYABLE_STATUS_CODES = {429, 502, 503, 504, 507}
REQUEST_TIMEOUT_SECONDS = 30
MAX_REQUEST_TIMEOUT_SECONDS = 600
RETRY_DELAY_SECONDS = 1


class RetryableError(Exception):
    """The same request may succeed later, or through another member."""


class PermanentError(Exception):
    """The request or the token must be corrected."""


def create_error(status_code, detail):
    error_class = RetryableError if status_code in RETRYABLE_STATUS_CODES else PermanentError
    return error_class(f"status {status_code}: {detail}")


def parse_json(text):
    """Parse a response, or one of its lines. A proxy can present a truncated response as complete."""
    try:
        return json.loads(text)
    except ValueError as error:
        raise RetryableError(f"the response is not complete JSON: {error}") from error


class Cluster:
    def __init__(self, default_urls):
        self.urls = collections.deque(os.environ.get("QUORLOG_URLS", default_urls).split(","))
        token = os.environ.get("QUORLOG_TOKEN")
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}
        self.timeout_seconds = REQUEST_TIMEOUT_SECONDS

    def send_request(self, path, body=None):
        """Make one attempt, which is a POST if body is set. Return the response's headers and body."""
        request = urllib.request.Request(self.urls[0] + path, body, self.headers)
        try:
            try:
                with urllib.request.urlopen(request, timeout=self.timeout_seconds) as response:
                    response_body = response.read()
                self.timeout_seconds = REQUEST_TIMEOUT_SECONDS
                return response.headers, response_body
            except urllib.error.HTTPError as error:
                raise create_error(error.code, error.read().decode(errors="replace").strip()) from error
        except (OSError, http.client.HTTPException) as error:
            # A slow link may need more time for the same request.
            if isinstance(getattr(error, "reason", error), TimeoutError):
                self.timeout_seconds = min(2 * self.timeout_seconds, MAX_REQUEST_TIMEOUT_SECONDS)
            raise RetryableError(str(error)) from error

    def fetch_json(self, path):
        """Make one attempt. Return the response's headers and parsed body."""
        headers, body = self.send_request(path)
        return headers, parse_json(body)

    def call_with_retries(self, function, *arguments):
        """Call function until it raises no RetryableError, each time through the next member."""
        while True:
            try:
                return function(*arguments)
            except RetryableError as error:
                print(f"{self.urls[0]}: {error}; retrying", file=sys.stderr)
                self.urls.rotate(-1)
                time.sleep(RETRY_DELAY_SECONDS)
