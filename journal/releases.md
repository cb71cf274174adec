# Releases

**Problem.** At 926ea8bf, to install was to copy a built checkout. The launcher hashed the sources at each start, so one stray file made a production node try
to build. No jar, log or metric named a version. The client died with `NoClassDefFoundError` beside Netty 4.1. The launcher preferred any newer JDK to `JAVA_HOME`,
and of the ways to size the heap it understood only `-Xmx` with `m` or `g`.

| Question | Options | Choice, and why |
|---|---|---|
| How does an installed program start? | A second, short script; or the same launcher, which skips the build if it finds `lib/` | The same launcher. Most of it chooses Java and each command's flags, and two copies of that would drift |
| What builds the files? | Maven's assembly plugin with jdeb; or a script round the launcher's own build, `tar` and `dpkg-deb` | The script. A release then has exactly the jars that a checkout runs. The price is that only a machine with `dpkg-deb` builds the package |
| The client beside Netty 4.1 | Use only what both versions have; a shaded jar as a classifier; or a shaded artifact of its own | Its own artifact. The client's loop needs a constructor that only 4.2 has, for its 1 ms turns. A classifier shares its POM, so it would still bring 4.2 into the user's project |
| Where does Maven get it? | A public repository; `mvn install`; or a folder in the release | The folder, which needs no checkout and no account |
| The user's heap flags | Parse every spelling; or ask a JVM | Ask, with `-XX:+PrintFlagsFinal`. `MaxRAMPercentage` depends on the container's limit and on the JVM's own rounding. It costs one more JVM start, and only when such a flag is set |
| Does the package start the node? | Debian's custom is to start and restart services | No. A fleet that upgrades its packages together would restart every holder of a lane at once |

Only the chosen options were built, so there are no figures to compare.

**What is tested.** `ReleaseTest` takes an event to its final from the archive (in a folder with a space in its name) and from the package's files, both on a runtime
that `jlink` made without a compiler, and with a `mvn` that fails. It does the same from a clone, and from a Maven project that has Netty 4.1.127 and the manual's snippet.
The container recipe was never built, and the unit never ran under systemd, since the test machine has neither.

## Links and licences

In 0.3.0's installed manual, 75 of 280 links were dead, since they led to the journal or the source. Turning them into plain text would have lost every known issue, and there is no public address to point them at.
So a release now has the journal (4.6 MB, beside 98 MB of jars), and then every file that one of its pages links to, until none is missing.

`THIRD-PARTY.txt` comes from the libraries' own POMs, by `license-maven-plugin`, and the build fails if one names no licence. `ReleaseTest` holds it to the jars that are really there.
The list showed that a release had two versions of `jts-core`, from Calcite and from Parquet.
