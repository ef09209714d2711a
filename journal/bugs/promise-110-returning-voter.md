# promise-110: A replaced voter did not retire after a move and a return

- **Found by:** An independent model tester.
- **Symptom:** Its old process called the healthy voters a copy.
- **Cause and fix:** See [hang-111](hang-111-promise-110-single-moves.md), which covers this bug too.
- **Tests:** The cases of this ID in `bugs.txt`.
