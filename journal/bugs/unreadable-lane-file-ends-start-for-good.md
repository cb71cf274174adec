# One unreadable file of a lane ended a start for good

**How it showed.** A start that met an error in a lane's files exited with 78, on which the documented systemd unit does not start the node again.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** Every start that failed with a clear message had that one code, whether or not the reason could pass.

**Fix.** A start exits with 75 if a call to the disk fails, its folder or a port is in use, its host's name does not resolve, or no peer answers a node that its file does not list.
A folder of another format, node or cluster is still refused with 78. The unit now has `StartLimitIntervalSec=0`, since systemd would give up after five quick starts.

**Test.** `DeploymentTest.aStartThatCannotReadALanesFileExitsSoThatItIsTriedAgain` fails without the fix.

**Cost.** A new exit code. A node that is started twice by mistake, or on a port that stays taken, is now started again and again, and says why each time.
