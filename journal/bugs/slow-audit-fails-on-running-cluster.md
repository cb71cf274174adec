# A slow audit failed on a sound, running cluster

**How it showed.** "No data folder has its finals", if over 15 s passed between opening the archives and opening the lanes, or if `keep` removed finals while their partition was sorted.
If nodes were added meanwhile, it also said that no folder had entries of their lanes.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The audit judged by what it had seen earlier: the archives' ends, the time of day, and which folders there were and what each had.

**Fix.** Before a window is called missing, all folders are searched and their archives opened again, and the clock is read then. A window that is found so must be readable, and gets a note.
It is not compared, since a lane that the audit does not know may have joined by then. Each lane also looks for its folders anew.

**Test.** `SlowAuditTest`. It also has finals that are removed without cause during the audit, which still fail it.

**Cost.** The folders are listed again for each lane, and for each partition that seems to lack finals.
