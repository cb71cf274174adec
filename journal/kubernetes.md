# Kubernetes

A default StatefulSet can't start Tidemark, and several other defaults would harm it later. No kubelet was run, so each cause was tried by itself:
on processes (`KubernetesTest`), or once on kube-apiserver and kube-controller-manager 1.34.3, with pods' conditions set through the API.

| Default | What happens | Tried on | The manifest |
|---|---|---|---|
| `OrderedReady` | Only the first pod is made, and it is never ready alone | both | `Parallel`, which made all four |
| Names only for ready pods | A node whose own name does not resolve exits with 75, and peers can't find it | processes, for the first half | `publishNotReadyAddresses` |
| `fsGroup` sets every file's group and mode at each mount | After `chmod -R`, all folders were copies, and waited for `adopt`. Changing only the volume's top did no harm | processes | `OnRootMismatch`, and data one level down |
| A container is started again after any exit | A replaced node that starts again stops its replacement | processes, with another cause of exit 78 | A script that stays after 78, and passes SIGTERM on |
| No budget | A drain may take two holders | controllers | One at a time. A second eviction was refused, also of an unready pod |

**Ready or whole?** A budget counts only readiness, and a pod has one readiness probe. With `/readyz`, a drain of machines with local disks could take the next disk before history was copied.
With `/wholez`, an ordinary Service would drop nodes that serve well. Certificates name single pods, so clients can't use such a Service anyway, and `/wholez` won.

**Clocks.** Asking the host's chronyd needs the host's network, and checking its slew rate needs the host's processes. The `restricted` policy allows neither, so the steps set `clock_bound`, and turn narrowing off.

**Not run:** the image, its read-only root, nested mounts, cluster DNS, any volume driver, SELinux, a rolling update, and the `kubectl exec` line.

## A chart in place of the manifest

The manifest had four nodes in one region. More regions meant copying it, and its `replicas` had to be kept equal to the cluster file by hand.

| Question | Options | Choice, and why |
|---|---|---|
| Who says which pods there are? | Values; or the cluster file | The file, which the chart parses. Two lists could differ, and a pod too few is a silent loss of a copy |
| One StatefulSet for each node, or for each region? | For each node, any member could be removed, and pinned to a zone | For each region. Otherwise a pod's name is not its node's, and the manifest's volumes would not be found. The price is that members can have no gap in their numbers, and no zone |
| Who restarts nodes? | A rolling update; or the operator | The operator (`OnDelete`). Each StatefulSet rolls by itself and ignores the budget, so a new image would stop one holder in every region at once |
| Certificates | In values; or in Secrets that exist | Secrets. Helm keeps values in each release's record |
| How is it validated? | A JSON schema of Kubernetes; or a real API server | The server, with etcd and three controllers, on loopback. Schemas come from the network, and know neither the `restricted` policy nor which fields an upgrade may change. The test takes under 10 s |

Only the chosen options were built. `HelmChartTest` installs the chart with every optional part, adds and removes a member, and checks that the other pods stay. Helm 3.17 rendered the same as 4.2, once.
Still not run: all that needs a kubelet, the restart loop in the manual, and the move from the manifest.
