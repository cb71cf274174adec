# Static analysis and coverage

**Problem.** The compiler's warnings did not fail the build. Comments alone said which values could be null. Coverage could be measured only module
by module, which says little, since the simulator's tests run the engine. And a newcomer had to install Maven first.

**What the first run found.** Error Prone 2.42, the last version that runs on JDK 17, and NullAway gave 997 warnings in the main code.

| warnings | number | what we did |
|---|---|---|
| NullAway | 633 | Most needed `@Nullable` on a value that the code already tested. Some nulls went: a reply's body, the state of `WindowJoin`, a bench run's folder. The rest got `requireNonNull`, or `Event.savedStamp()` |
| `OperatorPrecedence` | 147 | Error Prone added the parentheses itself |
| `FutureReturnValueIgnored` | 59 | Off. About half are Netty's writes and closes, whose futures are meant to be dropped. So nothing warns of another future whose failure is lost |
| `EnumOrdinal` | 57 | Off. Ordinals are our wire codes and array indexes |
| `ArrayRecordComponent` | 23 | Off. Records carry bytes so that they are not copied |
| `LongDoubleConversion` | 14 | Off. All are figures for reports and metrics |
| `ReferenceEquality` | 12 | Suppressed in five classes of the lane protocol, where an unchanged membership is the same object. Fixed elsewhere |
| others | 52 | Fixed, but for a few suppressions that give their reason, such as `&` in loops that must not branch |

They found one latent bug, in [the polling of chrony](bugs.md), and none that could change an answer. Their use is to keep the next change honest.

**Our own mistake.** `requireNonNull` is harmless only where the value was dereferenced anyway. We put it into accessors of the simulator, some
of whose callers could bear a null. The tests and 100 seeds passed, and then 200 of 20,160 seeds crashed. We read every such call again, and
still missed one that a later seed found. The changes to the engine gave the same trace over 300 seeds before and after.

**Options.**

| option | outcome |
|---|---|
| The checks in every Maven build | Chosen, so that nobody learns of a warning only from CI. [Now only NullAway is](quick-and-slow-tests.md#compiling-had-become-the-cost). `-Dquick` leaves them out, and `./tidemark` uses that |
| The checks on every JDK | No. Error Prone uses the compiler's internals, so a JDK after 25 builds without it rather than risk failing |
| All checks on tests too | No. The 78 warnings there were about style. Tests get the checks that Error Prone calls errors, which found two |
| NullAway's JSpecify mode, which checks type arguments | Not tried: it needs a newer compiler than JDK 17's. So a null inside a list or a future is not checked |
| Coverage in every build | No. It adds to the time of tests that have little to spare, so it is the profile `coverage` |
| Counting the nodes that tests start as processes | Tried, with JaCoCo's agent in `TIDEMARK_JAVA_OPTS`. They recorded nothing, probably because they are killed or halt |

**Coverage** by the quick tests, while the archives were being moved to history files. `server` and `cli` are understated, because their tests
start processes. The tests of `connect` with a real Kafka are slow ones, and also run in processes.

| module | protocol | client | host | engine | testkit | simulator | server | cli | bench | connect | all |
|---|---|---|---|---|---|---|---|---|---|---|---|
| lines, % | 99 | 91 | 94 | 98 | 98 | 88 | 77 | 67 | 90 | 16 | 89 |
| branches, % | 94 | 75 | 94 | 92 | 95 | 79 | 65 | 55 | 79 | 16 | 83 |
