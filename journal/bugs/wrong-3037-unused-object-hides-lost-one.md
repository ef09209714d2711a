# An unused object hid a lost one from the plan

- **Found by:** An independent model tester.
- **Symptom:** The plan listed no loss, and the restored cluster could not serve its first events.
- **Cause:** `SurveyPrefix` looked for each number in the listing, and a stopping uploader had left another object with that number.
- **Fix:** It follows the catalog's references, and looks for each key. They also bound the ancestors' objects that the search for revocations may skip, which the lowest listed number did wrongly after a trim.
- **Cost:** A restore reads the index of every 16th object, 16 at a time.
- **Tests:** `TestUnusedObjectHidesNoLostOne`, and the case `unused_object_hides_lost_object_from_plan`.
