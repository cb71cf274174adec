# `--gone` removed a running node that missed one survey

**How it showed.** Found by reading, and then shown by its test. A named node that had come back empty, and was late for the command's last survey, was removed for good.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** `RemoveGoneMembers` chose the nodes to remove from that one survey.

**Fix.** A named node that has answered any of the command's surveys stays a member. If it was silent at the end, the command says so.

**Test.** `RemoveGoneMembersTest`.

**Cost.** A node that answers and then dies while the command runs takes a second run.
