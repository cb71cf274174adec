# A checkpoint passed a history that lacked all of a removed member's events

A lane that the source said to have joined after the frontier was not hashed. For an open lane the missing mark changes the digest. But a closed lane has only a line of its own, which the check copied into the digest unseen.
So a forger could drop a removed member's lane, and list that member as a later one. A lane that the checkpoint names is now always followed. Found by reading; `CheckpointTest` covers it.
