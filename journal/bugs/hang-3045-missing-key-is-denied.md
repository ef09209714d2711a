# hang-3045: nothing was archived if a missing key got 403

An independent model tester found it at `26864944`. The first upload waits for the manifest, and a voter wrote that only after a 404.

After `AccessDenied`, the store now lists the key. If that listing succeeds and lacks it, the object is missing. This serves every reader, so such a store's lost objects are written again too.

Tests: `archive_never_starts_if_missing_key_gets_403`, `TestDeniedKeyIsMissingOnlyIfTheListingLacksIt`.
