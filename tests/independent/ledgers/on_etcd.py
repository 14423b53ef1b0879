"""Dead, emptied and rolled-back members, and recoveries, on hosts that each have a node and a member."""

import shutil
import signal
import time
from contextlib import ExitStack, suppress
from functools import partial

from exactmerge import ExactMergeError
from tests.drivers.firewall import drop
from tests.drivers.programs import paused, run
from tests.independent import storm
from tests.independent.hosts import EXACTMERGE, build, cut_power, programs_of
from tests.independent.ledgers.trial import REPAIR_S, Stuck, Trial

PEER_PORT = 7480
CATCHING_UP = "it catches up to replace"
RETIREMENT = "is retired\n"


class OnEtcd(Trial):
    faults = (
        *("reboots_in_turn", "old_disks", "empty_disks", "old_disks_in_a_power_cut"),
        *("old_disks_beside_laggards", "empty_disks_beside_laggards"),
        *("old_disks_beside_hosts_cut_off", "empty_disks_beside_hosts_cut_off"),
        *("dead_then_old", "dead_then_empty", "paused_for_long", "deaf_for_long", "unheard_for_long"),
        *("most_members_emptied", "all_members_emptied", "all_members_rolled_back"),
        *("needless_recovery", "recovery_of_a_working_ledger", "recovery_behind_a_partition", "recovery_cut_short"),
        *("old_disks_after_a_recovery", "two_recoveries_at_once", "reboots_during_rejoins"),
        *("members_restarted_in_turn", "all_members_restarted", "members_rolled_back_in_turn"),
        *("orderly_reboots_beside_the_dead", "old_disk_after_an_orderly_reboot"),
    )

    def __init__(self, letters, args, seats=None, spare=""):
        hosts, cluster = build(args.dir, letters, spare, seats or letters)
        self.hosts, self.spare = hosts[: len(letters)], hosts[len(letters) :]
        self.minority, self.away_s, self.has_emptied = len(letters) // 2, args.away, False
        for host in self.hosts:
            host.boot()
        self.hosts[0].found()
        urls, ca = [host.url for host in self.hosts], str(cluster / "ca.pem")
        storm.wait_until_ready(urls, ca)
        token = (cluster / "admin-token").read_text().strip()
        super().__init__(args.load(args.dir / "load", urls, token, ca, seed=args.seed), cluster)

    def await_repair(self):
        storm.wait_until_ready(self.load.urls, self.load.ca)
        super().await_repair()
        self.has_emptied = False

    def attend(self):
        """Only an emptied disk excuses the question."""
        for host in self.hosts if self.has_emptied else ():
            log = host.folder / "ledger.log"
            if log.exists() and "cluster confirm-empty" in log.read_text().rstrip().rpartition("\n")[2]:
                self.counts["word for an emptied member"] += 1
                run(*host.enter, *EXACTMERGE, "cluster", "confirm-empty", "--config", host.settings / "ledger.toml")

    def draw(self, count):
        """Some hosts, and the others."""
        hosts = self.rng.sample(self.hosts, len(self.hosts))
        self.say(f"the hosts' order is {''.join(host.letter for host in hosts)}")
        return hosts[:count], hosts[count:]

    def copy_members(self, hosts):
        for host in hosts:
            shutil.rmtree(host.folder / "old-ledger", ignore_errors=True)
            with paused([host.programs["ledger"]]):
                shutil.copytree(host.disk.mount / "ledger", host.folder / "old-ledger")

    def spoil_member(self, host, how):
        self.counts[f"{how} member's disk"] += 1
        self.has_emptied |= how == "empty"
        shutil.rmtree(host.disk.mount / "ledger")
        if how == "old":
            shutil.move(host.folder / "old-ledger", host.disk.mount / "ledger")
            run("sync", "--file-system", host.disk.mount)  # Or the next power cut empties the ledgers under `kept/`.

    def snapshot(self, hosts):
        hosts[0].disk.snapshot()
        self.copy_members(hosts[1:])

    def boot(self, hosts, how=None):
        """On "old" or "empty" disks. Only the first host loses its node's data too, since uploads have two copies."""
        for host in hosts:
            self.counts["reboot"] += 1
            if how and host is hosts[0]:
                self.counts.update([f"{how} member's disk", f"{how} node's disk"])
                self.has_emptied |= how == "empty"
                host.disk.roll_back() if how == "old" else host.disk.erase()
            elif how:
                host.disk.attach()
                self.spoil_member(host, how)
                host.disk.detach()
            host.boot()

    def logged(self, words):
        return sum((host.folder / "ledger.log").read_text().count(words) for host in self.hosts)

    def stay_away(self, action, other):
        self.at(action)
        self.rounds("one host is away")
        time.sleep(self.away_s)
        self.expect(lambda: count_members(other) == len(self.hosts), "the member has lost its vote")
        self.counts["long absence"] += 1

    def reboots_in_turn(self):
        """Each goes as the one before comes back, so it may leave no quorum."""
        for host in self.draw(3)[0]:
            cut_power([host])
            self.boot([host])
            time.sleep(self.rng.uniform(0, 4))

    def lose_disks(self, how, with_the_rest=False):
        victims, rest = self.draw(self.minority)
        self.snapshot(victims)
        self.rounds("copied")
        self.at(partial(cut_power, victims + rest * with_the_rest))
        self.boot(victims, how)
        self.boot(rest * with_the_rest)

    def old_disks(self):
        self.lose_disks("old")

    def empty_disks(self):
        self.lose_disks("empty")

    def old_disks_in_a_power_cut(self):
        self.lose_disks("old", with_the_rest=True)

    def reboots_during_rejoins(self):
        """The same members lose their disks again and again."""
        victims, rest = self.draw(self.minority)
        self.snapshot(victims)
        for how in ("empty", "old", "empty"):
            cut_power(victims)
            self.boot(victims, how)
            for _ in range(2):
                time.sleep(self.rng.uniform(0.5, 4))
                cut_power(hosts := self.rng.sample(victims + rest, self.rng.randint(1, len(self.hosts))))
                self.boot(hosts)
            time.sleep(self.rng.uniform(0, 8))

    def beside_laggards(self, how):
        """The last writes are left on one host, which is off. All the others are up, and must wait for it."""
        victims, (keeper, laggard, *more) = self.draw(self.minority)
        cut = storm.partition([laggard], [keeper, *victims, *more], both_ways=True)
        self.counts["partition"] += 1
        with ExitStack() as cuts:
            next(cut)
            for host in more:  # Only its member, since two nodes may have both copies of a new version's piece.
                cuts.enter_context(host.firewall.rules(drop(f"tcp {end} {PEER_PORT}" for end in ("sport", "dport"))))
            self.snapshot(victims)
            version = self.load.newest
            self.expect(lambda: self.load.newest > version, "no version without the laggards")
            self.at(partial(cut_power, [keeper, *victims]), "uploading")
            next(cut, None)
        self.boot(victims, how)
        self.outage(25)
        self.boot([keeper])

    def old_disks_beside_laggards(self):
        self.beside_laggards("old")

    def empty_disks_beside_laggards(self):
        self.beside_laggards("empty")

    def beside_hosts_cut_off(self, how):
        """The laggards' nodes are cut off too. They may have both copies of a piece, so only safety is promised."""
        victims, (keeper, *laggards) = self.draw(self.minority)
        cut = storm.partition(laggards, [keeper, *victims], both_ways=True)
        self.counts["partition"] += 1
        self.at(partial(next, cut), "published")
        self.snapshot(victims)
        version = self.load.newest
        try:
            self.expect(lambda: self.load.newest > version, "no version without the laggards")
        except Stuck as stuck:
            self.say(str(stuck))
            cut_power([keeper, *victims])
        else:
            self.at(partial(cut_power, [keeper, *victims]), "uploading")
        next(cut, None)
        self.boot(victims, how)
        self.outage(25)
        self.boot([keeper])

    def old_disks_beside_hosts_cut_off(self):
        self.beside_hosts_cut_off("old")

    def empty_disks_beside_hosts_cut_off(self):
        self.beside_hosts_cut_off("empty")

    def dead(self, how):
        (dead,), rest = self.draw(1)
        self.snapshot([dead])
        self.stay_away(partial(cut_power, [dead]), rest[0])
        for hosts in (rest[:1], rest):
            self.at(partial(cut_power, hosts))
            self.boot(hosts)
            if len(hosts) >= self.minority:  # They wait for the dead one, or for an operator.
                self.expect(lambda: len(self.ask_recovery("--list")["unreachable"]) == 2, "a host does not answer")
                self.recover("--from", self.furthest())
            self.rounds(f"{len(hosts)} more rebooted")
        self.boot([dead], how)

    def dead_then_old(self):
        self.dead("old")

    def dead_then_empty(self):
        self.dead("empty")

    def switch_off(self, host):
        """As the service files do."""
        self.counts["orderly shutdown"] += 1
        with host.lock:  # Nothing is restarted during a shutdown.
            run(*host.enter, *EXACTMERGE, "cluster", "shut-down", "--config", host.settings / "ledger.toml")
            run("sync", "--file-system", host.disk.mount)
            cut_power([host])

    def lose(self, hosts):
        """Only the first loses its node too, since two nodes may have both copies of a new version's piece."""
        self.at(partial(cut_power, hosts[:1]))
        for host in hosts[1:]:
            host.kill_program("ledger")

    def bring_back(self, hosts, how=None):
        self.boot(hosts[:1], how)
        for host in hosts[1:]:
            if how:
                self.spoil_member(host, how)
            host.start("ledger")

    def orderly_reboots_beside_the_dead(self):
        """Rounds must go on with no operator."""
        dead, rest = self.draw(self.minority)
        self.snapshot(dead)
        self.lose(dead)
        for host in (*rest, rest[0]):
            self.rounds("the bare majority is left")
            self.at(partial(self.switch_off, host))
            self.boot([host])
        self.rounds("each has rebooted")
        self.bring_back(dead, self.rng.choice(["old", "empty"]))

    def old_disk_after_an_orderly_reboot(self):
        """It comes back twice on the disk of one shutdown, and in between confirms writes that no giver has."""
        dead, (leaver, *givers) = self.draw(self.minority)
        self.lose(dead)
        self.rounds("the bare majority is left")
        self.switch_off(leaver)
        leaver.disk.snapshot()
        self.boot([leaver])
        self.rounds("it has rebooted")
        self.bring_back(dead)
        self.await_repair()
        with paused([host.programs["ledger"] for host in givers]):
            self.rounds("the givers are paused")
            self.at(partial(cut_power, [leaver, *dead]), "uploading")
        self.boot([leaver], "old")
        self.outage(20)
        self.boot(dead)

    def for_long(self, kind, make):
        one, rest = self.draw(1)
        fault = make(one, rest)
        self.counts[kind] += 1
        self.stay_away(partial(next, fault), rest[0])
        next(fault, None)

    def paused_for_long(self):
        self.for_long("pause", lambda one, _: storm.pause(one))

    def deaf_for_long(self):
        self.for_long("one-way partition", lambda one, rest: storm.partition(one, rest, both_ways=False))

    def unheard_for_long(self):
        self.for_long("one-way partition", lambda one, rest: storm.partition(rest, one, both_ways=False))

    def lose_members(self, count, how):
        """More than the ledger survives. The nodes keep running, so they know every write that they confirmed."""
        victims, _ = self.draw(count)
        if how == "old":
            self.copy_members(victims)
            self.rounds("copied")
        killed = storm.kill_programs(victims, "ledger")
        self.at(partial(next, killed))
        for host in victims:
            self.spoil_member(host, how)
        next(killed, None)
        self.outage(15)
        self.recover()

    def most_members_emptied(self):
        self.lose_members(self.minority + 1, "empty")

    def all_members_emptied(self):
        self.lose_members(len(self.hosts), "empty")

    def all_members_rolled_back(self):
        self.lose_members(len(self.hosts), "old")

    def recovery_behind_a_partition(self):
        """One host hears nothing of it, and comes back still running the old ledger."""
        (away,), _ = self.draw(1)
        self.counts["partition"] += 1
        self.at(partial(away.link, "down"))
        self.recover("--from", self.furthest())
        self.rounds("one host is away")
        away.link("up")

    def recovery_cut_short(self):
        before, source = self.logged(RETIREMENT), self.furthest()
        with self.start_recovery("--from", source) as process:
            self.expect(lambda: self.logged(RETIREMENT) > before, "no member retired the ledger")
            time.sleep(self.rng.uniform(0, 3))
            process.kill()
        self.counts["killed recovery"] += 1
        cut_power(self.hosts)
        self.boot(self.hosts)
        self.expect(lambda: not self.ask_recovery("--list")["unreachable"], "a host does not answer")
        self.recover("--from", source)

    def two_recoveries_at_once(self):
        source = self.furthest()
        first = self.start_recovery("--from", source)
        time.sleep(self.rng.uniform(0, 2))
        self.start_recovery("--from", source).communicate()
        first.communicate()
        self.expect(lambda: not self.ask_recovery("--list")["unreachable"], "a host does not answer")
        self.counts["pair of recoveries"] += 1
        self.recover()

    def old_disks_after_a_recovery(self):
        victims, rest = self.draw(self.minority)
        self.snapshot(victims)
        self.recover("--from", self.furthest())
        self.at(partial(cut_power, self.hosts), "uploading")
        self.boot(victims, "old")
        self.outage(8)
        self.boot(rest)

    def restart_members(self, hosts, how=None):
        """Their nodes keep running, and so resume their watches."""
        killed = storm.kill_programs(hosts, "ledger")
        self.at(partial(next, killed))
        self.counts["member's restart"] += len(hosts)
        for host in hosts if how else ():
            self.spoil_member(host, how)
        next(killed, None)
        self.rounds("restarted")
        self.await_repair()

    def members_restarted_in_turn(self):
        for host in self.draw(len(self.hosts))[0]:
            self.restart_members([host])

    def all_members_restarted(self):
        self.restart_members(self.hosts)

    def members_rolled_back_in_turn(self):
        for host in self.draw(len(self.hosts))[0]:
            self.copy_members([host])
            self.rounds("copied")
            self.restart_members([host], "old")

    def host_of(self, config):
        return next(host for host in self.hosts if host.settings == config.parent)

    def away_at_each_step(self, make):
        """Rounds must go on without the host, and so the others must end the fold."""

        def fault(config):
            host = self.host_of(config)
            node, steps = host.programs["node"], make(host)
            next(steps)
            if node.running and self.fault != "paused_in_folds":
                node.process.send_signal(signal.SIGCONT)
            self.rounds("one host is away")
            next(steps, None)

        self.at_each_step(fault)

    def killed_in_folds(self):
        self.away_at_each_step(lambda host: storm.kill_programs([host], "node"))

    def paused_in_folds(self):
        self.away_at_each_step(lambda host: storm.pause([host]))

    def cut_off_in_folds(self):
        self.away_at_each_step(lambda host: storm.partition([host], set(self.hosts) - {host}, both_ways=True))

    def power_cuts_in_folds(self, how=None, prepare=lambda: None):
        """Of all hosts. The one that was at the step may come back on an old or an empty disk."""

        def fault(config):
            cut_power(self.hosts)
            self.boot([host := self.host_of(config)], how)
            self.boot([other for other in self.hosts if other is not host])
            self.rounds("booted")

        self.at_each_step(fault, prepare)

    def empty_disks_in_folds(self):
        self.power_cuts_in_folds("empty")

    def old_disks_in_folds(self):
        def snapshot_all():
            for host in self.hosts:
                host.disk.snapshot()

        self.power_cuts_in_folds("old", lambda: self.at(snapshot_all, "published"))

    def planted_loss(self):
        """Every disk goes back by a few uploads. Nothing can survive that, so the judge must find the loss."""

        def copy_all():
            with paused(programs_of(self.hosts)):
                for host in self.hosts:
                    host.disk.snapshot()

        self.at(copy_all, "published")
        self.at(partial(cut_power, self.hosts), "uploading")
        for host in self.hosts:
            self.boot([host], "old")


class OnGrownEtcd(OnEtcd):
    """It first grows from three seats to five, under load."""

    def __init__(self, args):
        super().__init__("abcde", args, seats="abc")

    def plan(self, names):
        return ["growth", *super().plan(names)]

    def growth(self):
        run(*EXACTMERGE, "cluster", "grow-ledger", "--dir", self.cluster)
        for host in reversed(self.hosts):
            host.kill()
            host.install(self.cluster)
            host.start_all()
            storm.wait_until_ready([host.url], self.load.ca)
        self.rounds("all have the new settings")
        self.recover()
        self.expect(lambda: count_members(self.hosts[0]) == len(self.hosts), "the ledger has not grown")


class OnMovingEtcd(OnEtcd):
    """Three seats on four hosts, and a further host for each replacement."""

    faults = (
        *("lost_host_replaced_then_old", "lost_host_replaced_then_empty", "old_disk_from_before_a_move"),
        *("reboots_during_a_move", "live_host_replaced", "needless_recovery"),
    )

    def __init__(self, args):
        super().__init__("abcd", args, seats="abc", spare="efghi")
        self.minority = 1

    def seated(self):
        """The hosts that vote, in a random order."""
        with suppress(ExactMergeError):
            names = [each.name for each in self.load.admin.status().ledger_members if each.state == "voting"]
            return [host for host in self.rng.sample(self.hosts, len(self.hosts)) if host.name in names]
        return []

    def order(self, old):
        """With the one command. No other host restarts or gets new settings. Returns the successor."""
        new = self.spare.pop()
        place = f"{new.name},data={new.disk.mount}"
        run(*EXACTMERGE, "cluster", "add", "--dir", self.cluster, place, "--replaces", old.name)
        new.install(self.cluster)
        self.hosts.append(new)
        self.at(new.boot)
        return new

    def await_move(self, old):
        self.expect(lambda: len(now := self.seated()) == 3 and old not in now, "its seat has not moved", REPAIR_S)
        self.counts["move"] += 1
        self.rounds("the seat has moved")

    def lost_host_replaced(self, how):
        """Its node goes on afterwards, since the sites know its address."""
        lost, *_ = self.seated()
        self.snapshot([lost])
        self.at(partial(cut_power, [lost]))
        self.order(lost)
        self.await_move(lost)
        self.boot([lost], how)

    def lost_host_replaced_then_old(self):
        self.lost_host_replaced("old")

    def lost_host_replaced_then_empty(self):
        self.lost_host_replaced("empty")

    def old_disk_from_before_a_move(self):
        """With the old host, which has run on behind a cut, it would be a majority of the old seats."""
        old, victim, other = self.seated()
        self.copy_members([victim])
        with old.firewall.rules(drop(f"tcp {end} {PEER_PORT + i}" for end in ("sport", "dport") for i in (-1, 0, 1))):
            new = self.order(old)
            self.await_move(old)
            killed = storm.kill_programs([victim, other, new], "ledger")
            self.at(partial(next, killed), "uploading")
            self.spoil_member(victim, "old")
        victim.start("ledger")
        self.outage(20)
        victim.kill_program("ledger")
        next(killed, None)

    def reboots_during_a_move(self):
        """Of the successor, as it catches up."""
        lost, *_ = self.seated()
        self.at(partial(cut_power, [lost]))
        new = self.order(lost)
        self.expect(lambda: CATCHING_UP in (new.folder / "ledger.log").read_text(), "the successor does not begin")
        for how in (None, "empty", None):
            time.sleep(self.rng.uniform(1, 8))
            new.kill_program("ledger")
            if how:
                self.spoil_member(new, how)
            new.start("ledger")
        self.await_move(lost)
        self.boot([lost])

    def live_host_replaced(self):
        old, *_ = self.seated()
        self.order(old)
        self.await_move(old)


def count_members(host):
    """As etcd itself lists them."""
    files = {"cacert": "ca.pem", "cert": "certificate.pem", "key": "key.pem"}
    tls = [f"--{option}={host.settings / name}" for option, name in files.items()]
    endpoint = f"--endpoints=https://{host.name}:{PEER_PORT - 1}"
    return len(run("etcdctl", endpoint, *tls, "--command-timeout=30s", "member", "list").splitlines())
