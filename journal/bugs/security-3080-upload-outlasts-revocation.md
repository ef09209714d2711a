# security-3080: an upload kept appending after `token revoke`

An independent model tester found it. It stored 199 events in 10 s. A group of lines was authorized once, and its lines could then wait for each other for any time.

The pipeline now checks the token and the lease just before it sends each line, also a resent one. That replaces the check that only lines with a quota had.
A single append repeats the check after its history check, which may wait for a leader.

Test: `revoked_upload_keeps_appending`.
