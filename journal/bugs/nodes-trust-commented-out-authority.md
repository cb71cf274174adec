# Nodes trusted an authority that was commented out

**How it showed.** With `# ` before the first line of a retired authority in `ca.pem`, nodes admitted a peer that had only a certificate of that authority. With `# ` before each line, they refused to start.

**Found by.** A tester who attacked the fix of [ca-reads-commented-out-certificate](ca-reads-commented-out-certificate.md), on real processes. It had covered only the commands.

**Cause.** Nodes gave the file to Netty, whose reader finds a certificate's beginning anywhere in a line.

**Fix.** `TrustedAuthorities` is now the only reader of `ca.pem`: for nodes, commands, the Java client, and the making of new certificates.

**Test.** `UnauthenticatedPeerTest.aCertificateOfAnAuthorityThatIsCommentedOutIsNot`.

**Cost.** Nodes, like the commands, pass over an authority whose first line is indented. If none is left, they refuse to start, and name the file.
