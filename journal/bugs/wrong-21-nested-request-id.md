# An invalid line failed the dependents of another line

- **Found by:** An independent model tester.
- **Symptom:** A line of `/v1/appends` that was invalid and had an application field `request_id` made the lines after that other, stored ID fail. After 16 such fields, the line's own ID was missed, so its dependents could be stored.
- **Cause:** `findStatedIDs` searched at any depth, and stopped after 16 fields.
- **Fix:** It follows the brackets and strings, and takes only outer fields if they balance. If they do not, as in a cut line, no field's depth is known. It then keeps the first 15 and the last, because refusing a dependent is the safe error.
- **Cost:** One more pass over an invalid line.
- **Tests:** `TestStatedIDsExcludeNestedFieldsUnlessTheNestingIsAmbiguous` and the case `invalid_line_fails_dependents_of_other_lines`.
