"""The faults. Each stays until the cluster has shown what it does about it, however slow the machine is."""
import contextlib
import itertools
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import web
from cluster import Trouble
from load import KEYS
from rules import Rules, is_final
from web import SECOND, now

PATIENCE = 30  # seconds; what has not happened by then counts as never
UNTIL_REPLACED = 10 + 5  # seconds until an absent holder has a stand-in: the guide's, and time to notice
LONG_ABSENCE = 35  # seconds; longer than a horizon, and than any timeout after which a lane might give a holder up
STALL = 10  # seconds for which a stall is watched; twice `away_after`
ALERT_LAG = 5  # seconds; the limit of TidemarkFinalsStalled in docs/alerts.yml
DISKS = ["its own", "an empty", "an old"]


class Faults:
    def __init__(self, cluster, client, random, linger):
        self.cluster, self.client, self.random, self.linger = cluster, client, random, linger
        self.first_loss_at = None  # when the disks failed whose loss was first accepted
        self.rules, self.probes = Rules(cluster.settings), itertools.count()
        self.born = now()
        self.note_placement()

    def run(self, name, method, *arguments):
        """Injects one fault, mends it, and waits for every node to be ready and whole again."""
        self.name, self.began = name, now()
        method(self, *arguments)
        dead = [node for node in self.cluster.names if not self.cluster.alive(node)]
        self.saw("survived", not dead, dead)
        self.cluster.start(dead)
        ready = self.cluster.await_ready()
        self.saw("recovered", ready, [self.cluster.status(node) for node in self.cluster.unready()] if not ready else None)
        if not ready:
            raise Trouble(f"The cluster was not ready again after {name}.")
        self.all_whole()
        if self.linger:
            self.settle()
        for node in self.cluster.names:
            self.client.note("mismatches", fault=name, node=node, count=self.cluster.sample(node, "tidemark_digest_mismatches_total"))
        self.client.note("fault", name=name, began=self.began)

    def all_whole(self):
        whole = self.cluster.await_whole()
        self.saw("whole", whole, None if whole else {node: self.cluster.status(node).get("missing") for node in self.cluster.unwhole()})
        if not whole:
            raise Trouble(f"The cluster was not whole again after {self.name}, so no further disk may be lost.")

    def placement(self):
        """Who holds each member's lane, and for how many partitions each node gives finals."""
        names, holders = self.cluster.names, self.cluster.holders()
        return {node["name"]: [holders.get(node["name"]), node.get("partitions")] for node in self.cluster.members(names[0]).get("nodes", [])}

    def note_placement(self):
        """Notes where work lies when all is well: once each lane and partition has as many copies as it should."""
        def usual():
            self.usual, copies = self.placement(), min(self.rules.holders, len(self.cluster.names))
            return self.usual and self.cluster.spare_copies(min(self.rules.replicas, copies)) == 0 and self.placement() == self.usual and all(
                holders and len(holders) == copies and home in holders for home, (holders, _) in self.usual.items())
        if not web.eventually(usual, 3 * PATIENCE):
            raise Trouble(f"Lanes and partitions do not have their number of copies: {self.usual}")

    def settle(self):
        """Nodes that have returned must get their work back, and their stand-ins must give it up."""
        back = web.eventually(lambda: self.placement() == self.usual, 3 * PATIENCE)
        self.saw("work returns", back, None if back else [self.usual, self.placement()])

    def saw(self, what, ok, detail=None):
        self.client.note("saw", fault=self.name, what=what, ok=bool(ok), detail=detail)

    def one(self):
        return [self.random.choice(self.cluster.names)]

    def region(self):
        region = self.cluster.node(self.one()[0])["region"]
        return [node["name"] for node in self.cluster.nodes() if node["region"] == region]

    def others(self, victims):
        return [node for node in self.cluster.names if node not in victims]

    def probe(self, nodes):
        """Sends a new event, with a key of its own, to one of these nodes. Returns its key and receipt."""
        name = f"probe{next(self.probes)}"
        event = {"id": name, "key": name, "kind": "authorization", "amount": 1, "sent": now()}
        return name, self.client.post(self.random.choice(nodes), [event])[0]

    def save(self, nodes):
        """(key, window) of a newly saved event, or None."""
        def attempt():
            key, receipt = self.probe(nodes)
            return (key, receipt["window"]) if receipt["status"] == "saved" else None
        return web.eventually(attempt, PATIENCE)

    def shows(self, nodes, saved, test):
        def attempt():
            reply = self.client.result(self.random.choice(nodes), *saved)
            return reply.status == 200 and test(reply.body)
        return saved and web.eventually(attempt, PATIENCE)

    def goes_on(self, victims):
        """Without the victims, a new event must be saved and its window become final."""
        began, rest = now(), self.others(victims)
        saved = self.save(rest)
        self.saw("goes on", self.shows(rest, saved, is_final), [victims, saved])
        time.sleep(self.linger)
        self.client.note("endured", name=self.name, began=began)

    def refuses(self, victims, code):
        for node in victims:
            self.saw(code, web.eventually(lambda: self.probe([node])[1].get("code") == code, PATIENCE), node)

    def kill(self, choose, harm=None):
        victims = choose(self)
        self.cluster.kill(victims)
        if harm:
            harm(self, victims[0])
        self.goes_on(victims)
        self.cluster.start(victims)

    def wipe(self, node):
        self.cluster.wipe(node)

    def corrupt(self, node, *patterns):
        found = [file for pattern in patterns or ["lanes/*.log"] for file in self.cluster.data(node).glob(pattern) if file.stat().st_size]
        if not found:
            raise Trouble(f"{node} has no file for '{self.name}' to damage, so that fault tests nothing.")
        for file in found:
            content = bytearray(file.read_bytes())
            for at in self.random.sample(range(len(content)), min(3, len(content))):
                content[at] ^= 0x55
            file.write_bytes(content)

    def corrupt_finals(self, node):
        self.corrupt(node, "history/archive-*/**/*.history", "history/archive-*/*.open")

    @contextlib.contextmanager
    def paused(self, victims):
        self.cluster.signal(victims, signal.SIGSTOP)
        try:
            yield
        finally:
            self.cluster.signal(victims, signal.SIGCONT)

    def pause(self, choose, past_horizon=False):
        with self.paused(victims := choose(self)):
            self.goes_on(victims)
            time.sleep(self.rules.horizon / SECOND if past_horizon else 0)

    def roll_back(self, victims=None):
        victims, old = victims or self.one(), self.cluster.folder.parent / "old-disk"
        data = self.cluster.data(victims[0])
        with self.paused(victims):
            time.sleep(0.1)
            shutil.copytree(data, old)
        time.sleep(3)
        self.cluster.kill(victims)
        shutil.rmtree(data)
        old.rename(data)
        self.cluster.start(victims)

    def flap(self):
        """One node dies again and again while it is still catching up, twice with its disk."""
        victims = self.one()
        for turn in range(6):
            self.cluster.kill(victims)
            if turn in (0, 3):
                self.wipe(victims[0])
            self.cluster.start(victims)
            time.sleep(self.random.uniform(0.5, 2.5))

    def churn(self):
        """Cuts and pauses overlap and change too fast for anyone to settle."""
        for _ in range(15):
            self.control(self.cluster.names, "cut", nodes=self.random.sample(self.cluster.names, self.random.randint(0, 3)))
            with self.paused(self.one()):
                time.sleep(self.random.uniform(0.05, 1.2))
        self.cluster.must("fault", "heal")

    def cut(self, choose):
        victims = choose(self)
        self.control(self.cluster.names, "cut", nodes=victims)
        receipt = self.probe(victims)[1]
        self.saw("needs a majority", receipt["status"] != "saved", receipt)
        self.goes_on(victims)
        self.control(self.cluster.names, "cut", nodes=[])

    def cut_for_long(self):
        """A node that is cut off must not deny what others have saved, nor keep its subscribers waiting."""
        (victim,) = victims = self.one()
        stream = web.stream(self.cluster.urls[victim], web.path("results", key="idle"), timeout=PATIENCE)
        with ThreadPoolExecutor() as pool:
            deadline = now() + PATIENCE * SECOND
            ending = pool.submit(lambda: next((data for _, data in stream if data or now() > deadline), None))
            time.sleep(1)
            self.control(self.cluster.names, "cut", nodes=victims)
            while not ending.done():
                for key, _ in filter(None, (self.save(self.others(victims)) for _ in range(8))):
                    pool.submit(self.client.event, victim, {"id": key, "key": key, "kind": "authorization"}, cut_off=True)
                time.sleep(1)
        self.client.note("cut stream", node=victim, body=ending.result())
        self.goes_on(victims)
        self.control(self.cluster.names, "cut", nodes=[])

    def slow(self):
        victims = self.one()
        self.control(victims, "slow", ms=700)
        self.goes_on(victims)
        self.cluster.must("fault", "heal")

    def control(self, victims, fault, **body):
        for node in victims:
            reply = self.cluster.call(node, f"/v1/faults/{fault}", "POST", body)
            if reply.status != 204:
                raise Trouble(f"{node} would not take {fault} {body}: {reply}")

    def clock(self, choose, body):
        victims, began = choose(self), now()
        self.control(victims, "clock", **body)
        self.refuses(victims, "clock-untrusted")
        self.goes_on(victims)
        self.control(victims, "clock", reset=True)
        self.client.note("bad clock", nodes=victims, began=began)

    def holders(self):
        """{a member: the nodes that hold its lane}, once no stand-in is left."""
        self.settle()
        return {home: holders for home, (holders, _) in self.usual.items()}

    def serves(self, what, node, detail):
        """The node must become ready, save a new event, and have its final. Returns whether it did."""
        ready = web.eventually(lambda: self.cluster.status(node).get("ready"), 3 * PATIENCE)
        saved = ready and self.save([node])
        served = self.shows([node], saved, is_final)
        self.saw(what, served, [node, detail, saved or self.cluster.status(node)])
        return served

    def restart(self, node, disk):
        """Kills a node, and starts it with "its own", "an empty" or "an old" disk."""
        if disk == "an old":
            return self.roll_back([node])
        self.cluster.kill([node])
        if disk == "an empty":
            self.wipe(node)
        self.cluster.start([node])

    def break_links(self, count):
        """One holder of a lane loses its links to `count` of the others, and restarts. Only their ends know of the cut."""
        node, *ends = self.random.sample(self.holders()[self.one()[0]], 1 + count)
        self.control(ends, "cut", nodes=[node])
        for disk in (None, *self.random.sample(DISKS, 2)):
            if disk:
                self.restart(node, disk)
            for each in (node, *ends):
                self.serves("goes round", each, [node, ends, disk])
        self.control(ends, "cut", nodes=[])

    def long_absence(self, by_cut):
        """A region stays away, while holders of its lanes restart one after another. One dies just as it returns."""
        holders, away = self.holders(), self.region()
        pair = self.random.sample([node for node in holders[away[0]] if node not in away], 2)
        if by_cut:
            self.cluster.must("fault", "cut", ",".join(away))
        else:
            self.cluster.kill(away)
        began = now()
        self.goes_on(away)
        self.done_without(away, began)
        for node, disk in zip(pair * 2, self.random.sample(DISKS, 3)):
            self.restart(node, disk)
            self.serves("does without", node, [away, disk])
        if by_cut:
            self.cluster.must("fault", "heal")
        else:
            self.cluster.start(away)
        time.sleep(self.random.uniform(0, 1))
        self.restart(pair[1], "its own")

    def done_without(self, away, began, seconds=UNTIL_REPLACED):
        """Waits as long as the guide says that it takes to replace the nodes that are away, and notes each lane's holders."""
        web.sleep_until(began + seconds * SECOND)
        holders = self.cluster.holders(self.others(away))
        self.client.note("holders", fault=self.name, away=away, copies=self.rules.holders,
                         lanes={home: holders.get(home, []) for home in self.cluster.names})

    def absence_without_spare(self, by_cut, disk):
        """One of three nodes stays away, and a second restarts. Nothing may be saved or become final until the first is back."""
        away, second = ([node] for node in self.random.sample(self.cluster.names, 2))
        if by_cut:
            self.cluster.must("fault", "cut", *away)
        else:
            self.cluster.kill(away)
        began = now()
        self.goes_on(away)
        self.done_without(away, began, LONG_ABSENCE)
        self.goes_on(away)
        time.sleep(self.linger)  # so that the stall delays none of the windows that were just timed
        self.restart(*second, disk)
        self.stalls("waits for the absent", self.others(away), saving=False)
        self.saw("waits for the absent", not self.cluster.status(*second).get("ready"), [second, "is ready"])
        if by_cut:
            self.cluster.must("fault", "heal")
        else:
            self.cluster.start(away)
        for node in self.cluster.names:
            self.serves("resumes with the absent", node, [away, second, disk])

    def stalls(self, what, nodes, saving=True):
        """For a while, no window from now on may become final on these nodes. Unless some lane is `saving`, they may save nothing."""
        web.eventually(lambda: all(map(self.cluster.status, nodes)), 3 * PATIENCE)
        window, until = self.rules.start(now()) + self.rules.window, now() + STALL * SECOND
        while now() < until:
            for node in nodes:
                reply = self.client.result(node, "idle", window, wait="500ms")
                self.saw(what, reply.status != 200 or reply.body["totals"]["status"] != "final", [node, "gave a final", reply.body])
                if not saving:
                    receipt = self.probe([node])[1]
                    self.saw(what, receipt["status"] != "saved", [node, "saved", receipt])
            time.sleep(0.2)
        self.alert_fires(nodes)

    def alert_fires(self, nodes):
        """During a stall. The alert looks at the least lag that any node reports."""
        def lags():
            samples = {node: self.cluster.sample(node, "tidemark_frontier_lag_seconds") for node in nodes}
            for node, seconds in samples.items():
                self.client.note("lag", fault=self.name, node=node, seconds=seconds)
            time.sleep(0.5)
            return all(seconds and float(seconds) > ALERT_LAG for seconds in samples.values())
        self.saw("alert fires", web.eventually(lags, PATIENCE), nodes)

    def lose_in_turn(self):
        """A region dies, and then one node after another: each time the one that shares the most lanes with the dead."""
        usual, regions = self.holders(), self.cluster.regions()
        away, victims = [], self.region()
        while victims:
            began, away = now(), away + victims
            self.cluster.kill(victims)
            self.goes_on(away)
            self.done_without(away, began)
            spared = [node for nodes in regions.values() if len(alive := set(nodes) - set(away)) > 1 for node in sorted(alive)]
            victims = sorted(spared, key=lambda node: -sum(len(set(away) & set(holders)) for holders in usual.values() if node in holders))[:1]
        for node in self.others(away):
            self.serves("outlives", node, away)
        began = now()
        self.cluster.start(away)
        self.cluster.await_ready()
        self.settle()
        self.client.note("endured", name=f"the return after '{self.name}'", began=began)

    def lose_disks_in_turn(self):
        """Every holder of one lane loses its disk, each as soon as all nodes say that they are whole."""
        disks = ["an empty", "an old", "an empty"]
        web.sleep_until(self.born + 10 * self.rules.window)  # there must be old finals to lose, also if this fault comes first
        for node, disk in zip(self.holders()[self.one()[0]], itertools.cycle(disks)):
            self.restart(node, disk)
            web.eventually(lambda: self.cluster.status(node).get("whole"), 3 * PATIENCE)
            windows = range(self.rules.start(self.born), self.rules.start(now()) - 5 * self.rules.window, self.rules.window)
            for window, key in itertools.product([windows[0], *self.random.choices(windows, k=3)], KEYS[:16]):
                self.client.result(node, key, window, local="true", timeout=PATIENCE, whole=True)
            self.all_whole()

    def start_all_but_one(self):
        """After a power cut, those that are back must give provisional results for what they save."""
        holders = self.holders()
        late = [min(self.cluster.names, key=lambda node: sum(node in each for each in holders.values()))]
        self.power_cut()
        self.cluster.start(rest := self.others(late))
        saved = web.eventually(lambda: self.save([home for home in rest if late[0] not in holders[home]]), 2 * PATIENCE)
        self.saw("provisional goes on", self.shows(rest, saved, lambda result: result["totals"]["count"] == 1), [late, saved])
        if saved:
            self.finals_wait(rest[0], saved)
        web.eventually(lambda: all(map(self.cluster.status, rest)), 3 * PATIENCE)
        self.alert_fires(rest)
        self.cluster.start(late)

    def finals_wait(self, node, saved):
        reply = self.client.result(node, *saved, wait="2s", timeout=PATIENCE)
        self.saw("finals wait", reply.status == 200 and reply.body["totals"]["status"] == "provisional", reply.body)

    def lose_quorum(self):
        """Kills a majority of one lane's holders, chosen so that some other lane keeps its own."""
        holders, majority = self.holders(), self.rules.holders // 2 + 1
        def whole(victims):
            return [lane for lane in self.others(victims) if len(set(holders[lane]) - set(victims)) >= majority]
        choices = [list(some) for nodes in holders.values() for some in itertools.combinations(nodes, majority)]
        victims = self.random.choice([some for some in choices if whole(some)])
        rest = self.others(victims)
        self.cluster.kill(victims)
        time.sleep(0.5)
        saved = self.save(whole(victims))
        self.saw("provisional goes on", self.shows(rest, saved, lambda result: result["totals"]["count"] == 1), [victims, saved])
        if saved:
            self.finals_wait(rest[0], saved)
        stalled = {home for home, nodes in holders.items() if len(set(nodes) - set(victims)) < majority}
        for node in rest:
            named = web.eventually(lambda: set(self.cluster.status(node).get("held_back_by", [])) == stalled, PATIENCE)
            self.saw("names the missing", named, [victims, sorted(stalled), node, self.cluster.status(node).get("held_back_by")])
            members = self.cluster.members(node)
            silent = {each["name"] for each in members.get("nodes", []) if not each["answered"]}
            self.saw("names the missing", silent >= set(victims) and members["stalls"], [victims, node, sorted(silent), members.get("stalls")])
        self.alert_fires(rest)
        self.cluster.start(victims)
        self.saw("finals resume", self.shows(rest, saved, is_final), saved)

    def power_cut(self):
        self.cluster.signal(list(filter(self.cluster.alive, self.cluster.names)), signal.SIGKILL)
        self.cluster.kill(self.cluster.names)

    def kill_all(self):
        self.power_cut()
        self.wipe(self.one()[0])
        self.cluster.up()

    def fill_disk(self):
        """Moves a node onto a small file system, and fills that: first nearly, then to the last byte."""
        victims, aside = self.one(), self.cluster.folder.parent / "small-disk"
        data = self.cluster.data(victims[0])
        aside.mkdir()
        size = 2 * sum(file.stat().st_size for file in data.rglob("*") if file.exists()) + 700 * 2**20
        if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", aside], capture_output=True).returncode:
            self.client.note("skipped", what="disk-full")
            return
        try:
            self.cluster.kill(victims)
            shutil.move(data, aside / "data")
            data.symlink_to(aside / "data")
            self.cluster.start(victims)
            self.cluster.await_ready()
            fill(aside / "most", shutil.disk_usage(aside).free - 20 * 2**20)
            self.refuses(victims, "disk-full")
            self.goes_on(victims)
            fill(aside / "rest", 40 * 2**20)
            self.goes_on(victims)
            self.cluster.kill(victims)
            data.unlink()
            shutil.copytree(aside / "data", data)
        finally:
            subprocess.run(["umount", "--lazy", aside])
        self.cluster.start(victims)


def fill(file, size):
    with open(file, "wb", buffering=0) as out, contextlib.suppress(OSError):
        while out.tell() < size:
            out.write(bytes(2**20))
