# loss-73: A replacement with v0.2.0 at the same address is not detected (open)

- **Found by:** The developer of the fix of loss-42.
- **Symptom:** As in loss-42, a true attestation on the old machine lost 20 acknowledged events.
- **Cause:** It is what the fix of loss-42 leaves. v0.2.0 raises the incarnation by 1, and at the same address that looks like one of the old machine's own interrupted attempts.
- **Fix:** None. The peers hold the same values in both situations. Refusing the attestation in both would leave no remedy after an ordinary interrupted recovery. It needs a replacement with v0.2.0, so it ends at feature level 3.
- **Cost:** None.
- **Tests:** `attestation_loses_events_of_replacement_at_same_address`, which is expected to fail.
