# loss-73: A replacement with v0.2.0 at the same address is not detected (open)

- **Found by:** The developer of the fix of loss-42.
- **Symptom:** As in loss-42, a true attestation on the old machine lost 20 acknowledged events.
- **Cause:** It is what the fix of loss-42 leaves. v0.2.0 raises the incarnation by 1, and at the same address that looks like one of the old machine's own interrupted attempts.
- **Fix:** None. The peers hold the same values in both situations. Refusing the attestation in both would leave no remedy after an ordinary interrupted recovery. It needs a replacement with v0.2.0, so it ends at feature level 3.
- **Other triggers:** An independent model tester found two more. Peers of v0.2.0 overwrite their entry before they reply, so they state no evidence. An old machine that had just moved has the larger step itself. A refusal after every interrupted recovery below level 3 would close all three, and was not tried.
- **Cost:** None.
- **Tests:** The cases of loss-73, which are expected to fail.
