# `Client.Read` could outlast `Config.Timeout`

- **Found by:** A model's comparison of the documents with those of v0.2.0. The fix of [hang-30](hang-30-slow-links.md) caused it, and was never released.
- **Symptom:** On a slow link, a `Read` with a timeout of 2 s returned after 5 s.
- **Cause:** The commands' timeout counts time without progress, and the library had been changed to match. Its timeout bounds a whole call.
- **Fix:** A read completes an arriving page only with `Config.CompletesArrivingPages`, which the commands set.
- **Cost:** As in v0.2.0, a Go program on a slow link needs a longer timeout, or now that field.
- **Tests:** `TestTimeoutInterruptsAnArrivingPageByDefault`.
