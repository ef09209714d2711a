# A secure upload omitted results

- **Found by:** An independent model tester.
- **Symptom:** An upload of 3,000 lines that lost its quorum got 200 with fewer results.
- **Cause:** `authorizedBody` ended the body when the member's lease expired.
- **Fix:** An upload authorizes each group of lines after reading it, and gives each refused line its own error.
- **Cost:** The member reads the rest of such an upload.
- **Tests:** The case `secure_upload_omits_results_without_quorum`.
