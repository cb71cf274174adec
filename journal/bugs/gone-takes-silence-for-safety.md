# `members remove --gone` took silence for "nothing is at risk"

**How it showed.** By reading [the second survey](gone-saw-a-passing-loss.md). The command leaves out nodes that give a 503 or take over 5 s. If all did, the survey named no event.
So `--dry-run` called a disk safe to give up, even just after a first survey had named its events, and `restore --accept-loss` could say that there was nothing to restore.
Nodes judge the word itself by their own surveys, so we found no way from there to a loss.

**Fix.** A survey without an answer is made again, and the command says that it waits.

**Test.** `RemoveGoneMembersTest.aSurveyThatNoNodeAnswersClearsNothing`, which failed before.
