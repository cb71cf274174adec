# Upgrades to 0.4.0

**Problem.** 0.4.0 changes the folder's format, the views' versions and the cold store's identities. Two checks existed, and neither was what an operator does.
`RecordedClustersTest` opens folders that stand still. `check/upgrade.py` ran `up`, which rewrites the cluster file, with no TLS, view, hold or subscriber. The manual's steps for an import had no check that followed them to the end.

| Option | Why, or why not |
|---|---|
| Record more folders | They are quick in CI, but no client lives through the outage |
| More stories on `up` | The new release would never see an old cluster file, certificate or token |
| A story on `init` and `node` (chosen) | It takes 2.5 minutes and a build of the old release, so it runs at a release and not in CI |

## What ran

Four nodes with TLS took about 400 events a second, on uneven keys. The old release made five views, and changed four of them while they had raised keys: a new `HAVING`, a new `GROUP BY`, a shorter step and a drop.
It filled a cold store, made a checkpoint, and had a hold on every node when all were stopped. The producer and three subscribers ran on through the outage, and 1,000 saved events were sent again after it.
The new release then took an event under the old hold, replaced a view, got a gateway and a `keep`, and was restored from the store alone. 926ea8bf has no views, store or checkpoints, so it ran the rest.

These figures are of the archive of ce2b3c2e7, on three cores of a crowded machine. Each story had passed once or twice before, on that of b66c62042.

```sh
check/upgrade.py 4a45fbc6 8482ce9b 926ea8bf --story in_use --import-from b356b388    # 9 minutes, and the builds
```

| From | Outage | Events, each counted once | Old finals and digests, unchanged | Old alerts, unchanged | Audits |
|---|---|---|---|---|---|
| 0.3.0 | 22 s | 22,201 | 827 | 842 | Folders, nodes and store, with the old checkpoint |
| 0.2.0 | 21 s | 21,201 | 783 | 587 | The same |
| 926ea8bf | 22 s | 15,051 | 284 | | Folders |
| b356b388, by `import` | | 1,900 | 342 | | Store |

No event was lost, and no answer changed. On b66c62042's archive, these passed too:

- The way back to 0.3.0, and both procedures for producers.
- Every command of 0.3.0's `docs/use.md`, its `quickstart.py`, and its Java example on its own jars.
- A new cluster outside the checkout, by `docs/start.md`: four nodes with TLS, and through a gateway a view, `send`, `tail` and alerts. Both audits passed.

`./tidemark demo` in a fresh clone of ce2b3c2e7 printed its address after 67 s, with Maven's downloads already there. Its audit matched after a kill and an attack.

On 9c09d5abb the same command held in all four stories, with 65,053 events and outages of 11 to 33 s, on eight crowded cores. A run before it, on three, failed in its first story: the outage took 59 s, so the held event was past that story's horizon of a minute.

## What it found

All of it was in the documents.

- **An import's last step failed.** `recover cold-store` now makes a second identity, so `audit --cold` asked which one was meant. The steps now end the import's identity. Without that, `keep` would never have deleted the imported history either.
- **The steps were in the wrong order.** They installed the new release first, and then had the operator restart node by node to set `grace`. Each of those nodes would have started the new release, and refused to join. This was found by reading.
- **The changelog lacked three steps:** for a slow node that refuses direct events, for a batch that is stamped again behind a gateway, and for 0.3.0's `checkpoint --url`, which can't read these nodes.
  It was ordered by subsystem, so that steps for before and after the outage stood side by side. It is now ordered by time, with one table for programs.

A wrong guess: 0.3.0's `quickstart.py` takes any event with `data` for a result, so the new `position` events seemed sure to break it. They don't, since they are written as `data:{}` without the space that it splits on.
0.3.0's `tail` and `views alerts` do fail, with `argument "content" is null`, as the changelog warns.

## Not shown

- Separate machines, systemd, and `apt install` over the old package.
- A history long enough that the old nodes had left some of it to the store alone. Only the recorded folders have that.
- A real Kafka source whose offsets were written by 0.3.0. `OldSinkTest` does that for the sink, and passed on 23bbf40dc.
- `tidemark adopt` is answered with "Did you mean: tidemark down?", which does not help whoever has an old runbook. Only the changelog names its successor.
