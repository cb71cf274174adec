"""Goes through the contract line by line, on quiet clusters. Numbers are those of PROMISES.md."""
import random
import subprocess
import traceback

import bucket
import contract_attacks as attacks
import contract_changes as changes
import contract_cli as cli
import contract_clients as clients
import contract_extremes as extremes
import contract_fresh as fresh
import contract_gateways as gateways
import contract_http as http
import contract_limits as limits
import contract_refusals as refusals
import contract_security as security
import contract_settings as settings
import contract_store as store
import contract_strains as strains
import contract_views as views
import deployment
import operations
import spellings
import web
from cluster import Cluster, Trouble
from visitor import Visitor

PARTS = 4  # so many processes share the clauses of a full run
MOUNTS = 153  # the clause that needs the right to mount
SIX = 6, (), ("--per-process", 6)  # one process starts fastest

# (number, title, its function, the cluster that it needs: nodes, settings, flags and environment variables)
CLAUSES = [
    (30, "Events: each field's limits, and a batch's", http.events, SIX),
    (31, "Refusals: each time rule at its bound, and the counters", http.refusals, SIX),
    (32, "Results, windows, pairs, lookups and streams, by the reference", settings.answers, SIX),
    (33, "Holds, frontiers, and when each part is final", http.finality, SIX),
    (34, "Once: the first copy in order counts", http.once, SIX),
    (35, "Parameters, problems, status, metrics and plain HTTP", http.calls, SIX),
    (90, "Folders of an older format are refused, and left as they are", refusals.older_format, SIX),
]
LONG = [
    *((36, " ".join(map(str, ("32 again, with --nodes", nodes, *sets, *flags))), settings.answers, (nodes, sets, flags))
      for nodes, sets, flags in settings.VARIANTS),
    (37, "grace=3s", settings.grace, (3, ("grace=3s",))),
    (38, "horizon=3s: holds lapse, and ids can be used again", settings.horizon, (3, ("horizon=3s",))),
    (39, "max_uncertainty=300ms, and other names for the kinds", settings.renamed, (3, settings.RENAMED)),
    (40, "up, start, down and nodes.json; a deleted data folder", cli.lifecycle, (7,)),
    (40, "The same with 3 nodes", cli.lifecycle, (3,)),
    (41, "fault", cli.fault, (4,)),
    (42, "audit", cli.audit, (3,)),
    (43, "node; settings that differ", cli.node, (3, ("within=20ms",))),
    (44, "Misuse, simulate, bench and demo", cli.tools, (1,)),
    (45, "send, get, tail, pairs and status", operations.commands, (3,)),
    (46, "keep removes the past, and says so", operations.keep, (3, ("horizon=2s", "keep=8s"))),
    (128, "Empty nodes wait for found", operations.founding, (3,)),
    (47, "A lane that has lost two disks waits for the operator", operations.accepted_loss, (3,)),
    (48, "audit of copied folders, and of a span", deployment.copies, (3,)),
    (49, "TLS, and what each token allows", deployment.secure, (3, (), ("--secure",))),
    (50, "A rolling restart that changes settings", deployment.rolling_restart, (3,)),
    (51, "An old disk and a lagging one are no majority", deployment.restart_beside_a_dead_node, (3,)),
    (52, "A hold dies with its node", deployment.hold_dies, (3,)),
    (53, "Ids that differ only in case, length or dashes", spellings.ids, (3,)),
    (54, "A crowded key's pairs, page by page", spellings.pages, (3,)),
    (54, "The same with match_device=true", spellings.pages, (3, ("match_device=true",))),
    (55, "Small jumps add up; clock accept deletes nothing", changes.accepted_jump, (3, ("horizon=3s", "keep=90d"))),
    (56, "members list, and the changes that are refused", changes.listing, (3,)),
    (57, "Limits on strangers and on each token", limits.floods, (3, (), ("--secure",), limits.OPTIONS)),
    (58, "Two holders of a lane are gone for good", changes.two_gone, (6,)),
    (59, "Data folders: private, of one cluster, and audited with their finals", changes.folders, (3,)),
    (76, "A cluster of one node can't grow", refusals.alone, (1,)),
    (89, "Sizes that can't keep the promises are refused", refusals.sizes, (1,)),
    (89, "Five replicas need five nodes", refusals.five_stay_five, (5, ("replicas=5",))),
    (91, "init and status warn of a cluster's weak points", refusals.warnings, (3,)),
    (107, "Look-ups and lists after late repeats, and after an id is used again", attacks.late_repeats, (3, ("horizon=3s",))),
    (108, "A listing says whether it is whole and final, also over HTTP/1.0", attacks.listings, (3,)),
    (109, "Numbers have one spelling, and no bytes on any port stop a node", attacks.hostile_bytes, (3,)),
    (110, "Two holders that are rolled back together are noticed", attacks.two_rolled_back, (6,)),
    (111, "A lane that has lost all its disks waits, and its past never reads as zeros", attacks.all_holders_lost, (6,)),
    (129, "A cluster that is restored from backups gives no final zeros", attacks.all_restored, (6,)),
    (112, "A rolling restart stalls nothing", attacks.rolling_restart_stalls_nothing, (3,)),
    (113, "send and tail outlive each node", attacks.commands_outlive_nodes, (3,)),
    (114, "keep deletes in time", attacks.keep_deletes, (3, ("horizon=2s", "keep=8s"))),
    (115, "Peers need TLS 1.3, and their own certificate from the cluster's authority", security.peers, (3, (), ("--secure",))),
    (116, "No token goes to an impostor, or in clear", security.impostors, (1, (), ("--secure",))),
    (117, "Without [security] only loopback, and no fault controls unless simulated", security.unsecured, (1,)),
    (118, "Neither strangers nor one token fill a small heap", security.heap_stays_bounded, (3, (), ("--secure",), security.SMALL_HEAP)),
    (119, "One token's asks and reads fill no owner's heap", security.reads_stay_bounded, (4, ("horizon=300s",), ("--secure",), security.SMALL_HEAP)),
    (120, "The Java client's subscription outlives failures, changes of members and its own process", clients.subscription_outlives_changes, (4,)),
    (121, "An unknown outcome gives its sent, and the repeat counts once", clients.unknown_gives_its_sent, (3, ("horizon=120s",))),
    (122, "A client takes no receipt from another cluster", clients.another_cluster, (3, (), ("--per-process", 3))),
    (123, "A row that is cut off is malformed, and lost output fails a command", clients.broken_inputs_and_outputs, (1,)),
    (124, "A sum beyond 64 bits is exact", extremes.huge_sum, (1, *extremes.ONE_LONG_HOLD)),
    (125, "One running node's clock outvotes nobody, and moves no frontier", extremes.lone_clock, (4,)),
    (126, "Starting nodes wait until most regions' clocks agree", extremes.half_of_the_clocks, (4,)),
    (127, "Nodes whose lists of members differ give no finals, and say so", extremes.lists_differ, (3,)),
    (140, "Views' results and alerts are the reference's, through faults under load", views.through_faults, (4, ("grace=1s",))),
    (141, "A stream misses no alert of a view that has taken another's name", views.one_name, (1,)),
    (142, "A lost field's values never get another field's name", views.lost_field, (3, ("horizon=5s",))),
    (143, "Views that cost too much stop no node and no final", views.too_costly, (3, (), (), security.SMALL_HEAP)),
    (144, "The last of 64 full fields breaks a tie, also after a spill or a snapshot", views.widest_events, (3, ("horizon=300s",), (), security.SMALL_HEAP)),
    (145, "A view that is replaced under load misses no alert", views.replaced_under_load, (4, ("grace=5s",))),
    (146, "Fresh reads of views are the reference's, through faults under load", fresh.through_faults, (4, ("grace=1s",))),
    (147, "A fresh read has each payment under a hold, and the one in hand once", fresh.under_a_hold, (4,)),
    (150, "Objects that the cold store loses cost nothing while nodes have their files", store.loses_objects, (3, store.QUICK)),
    (151, "A write that the cold store garbles is made again", store.garbles_writes, (3, store.QUICK, (), bucket.CREDENTIALS)),
    (152, "A restore gives up nothing because one node lacks the cold store", store.missing_in_a_restore, (3, ("horizon=2s", "partitions=1"))),
    (152, "A node that has another cold store than the rest deletes no files", store.one_keeps_the_old_url, (3, ("window=100ms", "horizon=1s", "partitions=3"))),
    (MOUNTS, "Finals go on through restarts beside a disk that events have filled", strains.full_disk_and_restarts, (3,)),
    (154, "A connection between peers that goes silent is replaced", strains.silent_connections, (3,)),
    (155, "A query with a key or an id that no event can have is invalid, and stops no node", strains.impossible_names, (4,)),
    (156, "The largest requests of the widest events fit in a small heap", strains.wide_requests, (3, (), (), strains.TINY_HEAP)),
    (157, "A flip in a journal's last block is undone, and costs nothing in a power cut", strains.last_block_rots, (3,)),
    (158, "Harm to open chunks fails the audit, or else costs no event", strains.open_chunks_rot, (3,)),
    (180, "Behind gateways that are killed, paused and lied to, each saved event counts once", gateways.through_faults, gateways.CLUSTER),
]


def attempt(check, visitor):
    try:
        yield from check(visitor)
    except (Trouble, LookupError, TypeError, ValueError, AttributeError, *web.BROKEN, subprocess.TimeoutExpired):
        yield False, traceback.format_exc()[-900:]  # an answer so unexpected that the clause can't go on


def clauses(folder, port, seed, short, only, part):
    """Yields (number, title, evidence). The short clauses share a cluster; each long one has its own. `part` is a slice of those clusters."""
    groups = [CLAUSES] + ([] if short else [[clause] for clause in LONG])
    groups = [[clause for clause in group if not only or clause[0] in only] for group in groups]
    for at, group in list(enumerate(filter(None, groups)))[part]:
        if group[0][0] == MOUNTS and not strains.may_mount():
            print(f"Not run here: {MOUNTS} needs the right to mount", flush=True)
            continue
        nodes, *rest = group[0][3]
        try:
            with Cluster(folder / f"contract-{at}" / "cluster", nodes, port, *rest) as cluster:
                visitor = Visitor(cluster, random.Random(seed), port)
                for number, title, check, _ in group:
                    yield number, title, attempt(check, visitor)
        except Trouble as trouble:
            yield *group[0][:2], [(False, trouble)]
