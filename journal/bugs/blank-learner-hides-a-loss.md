# A blank learner made the named loss too short

**How it showed.** One holder was cut off, and a learner was taking its place. The learner's disk became slow, and the other two holders were lost. `--gone` named the lane's events
from the learner's frontier on, which was 6.2 s later than the surviving holder's.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** A forced change passes over a copy that is blank on its disk, but the time that is named came from every copy.

**Fix.** A blank copy vouches for no time (`Node.stored`).

**Test.** `GoneDisksTest.theRiskBeginsBeforeWhatOnlyABlankLearnerHas`.

**Cost.** More may be named than is then lost.
