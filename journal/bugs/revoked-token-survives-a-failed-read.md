# A revoked token stayed valid if the cluster file could not be read just then

`NodeCredentials` noted a changed file as seen before it had read it. If the node was out of file descriptors, as in the flood for which the token was revoked,
it warned once and never read the file again. New certificates were passed over in the same way. It was found by reading.

A file now counts as seen once it has been used. `ReloadTest.aTokenThatIsRevokedWhileTheNodeCanOpenNoFileEndsOnceItCan` covers it.
