# Clients accept old certificates if the new CA has cross-signed the old one (open)

- **Found by:** The author of the fix of [security-271](security-271-rotation-to-distant-ancestor.md), as its remainder.
- **Symptom:** After `rotate finish`, `quorlog status` completed a handshake with a server that had a voter's old certificate and the cross-signed one, and sent its hello, which has the token.
- **Cause:** Only members check the CA's generation. The chain is valid, and the cross-signed certificate is in no file that `prepare` sees.
- **Option, not built:** List the generations in the clients' `ca.pem` too, and check them in the Go client and the CLI. A file that joins several clusters' CAs would then refuse all but the first. HTTP and Kafka clients would still check only the chain.
- **Remedy:** After a leak, rotate to a generated CA, or to one that has never signed the old one.
- **Test:** The case `client_accepts_cross_signed_old_certificate`.
