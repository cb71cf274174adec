# A relay asked one holder for ever for what it lacked

**How it showed.** A node restarted with a full disk during a hold, and so kept a gap in a busy lane. No final came after the hold was lifted, though both other holders had the whole lane.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A feed starts one entry early, so that even a stuck lane tells its frontier. Just before a gap, the holder sent that entry and ended the stream.
The relay had heard from it, so it took it for punctual, opened the same stream again, and never asked another holder.

**Fix.** A feed does not step back if a gap follows. The stream then ends unheard, the relay asks the other holders, and the gap is noted as awaited, which hurries its copy.

**Test.** `HoldersGapTest`.

**Cost.** Nothing.
