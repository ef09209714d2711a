# loss-71: An HTTP/1.0 append lost its data

- **Found by:** An independent model tester, as a lead.
- **Symptom:** A POST with HTTP/1.0 and a chunked body, or no length, got 201, and its event was empty.
- **Cause:** `net/http` reads no body of such a request.
- **Fix:** `POST /v1/events` refuses HTTP/1.0 without `Content-Length`, which that version requires.
- **Cost:** An empty event needs `Content-Length: 0` there.
- **Tests:** `TestHTTP10BodyNeedsALength`, which gets 201 without the fix.
