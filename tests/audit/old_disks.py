"""Episodes in which so many disks go back that only hosts, dates or an operator can tell."""

import time

from cluster import Node
from director import Director
from record import REMOTE, SECOND

HOSTS_CALL_WITHIN = 1.5  # seconds, even if they have backed off


def reboot_on(director: Director, disks: dict[Node, bytes | None]) -> None:
    for server in disks:
        director.cluster.power_off(server)
    for server, disk in disks.items():
        director.cluster.replace_disk(server, disk)
    for server in disks:
        director.cluster.start(server)


def let_hosts_hear(director: Director) -> None:
    director.settle()
    time.sleep(2 * director.plan.poll_ms / 1000)


def set_walls_right(director: Director) -> None:
    """Earlier episodes have left them anywhere, and epochs at any date."""
    director.cluster.set_walls(max(time.time_ns(), director.status["epoch"] * 1000) + SECOND)


def await_following(director: Director, server: Node) -> None:
    def follows() -> bool:
        state = director.cluster.status()["members"].get(server.name, [None])[0]
        return state in ("steering", "following")

    director.wait_for(follows, f"the admission of {server.name}")


def strand_founders(director: Director, down: float) -> list[Node]:
    """They reboot on the disks from `init`, and all who joined since, whom it returns, are down."""
    cluster = director.cluster
    if director.members == cluster.founders:
        director.add(director.random.choice(cluster.spares))
    let_hosts_hear(director)
    with cluster.only_hosts_call():
        for server in cluster.servers + cluster.spares:
            cluster.kill(server)
        if director.random.random() < 0.5:
            for host in cluster.hosts:
                cluster.kill(host)
                cluster.start(host)
        time.sleep(down)
        with cluster.window("contradicted"):
            reboot_on(director, {each: director.first_disks[each] for each in cluster.founders})
            time.sleep(HOSTS_CALL_WITHIN)
    with cluster.window("contradicted"), cluster.window("mute"):
        cluster.ask(REMOTE, "command", "now", "--remote", "--timeout", 0.7,
                    "--config", cluster.site_config(cluster.founders[0].site))
    return [each for each in director.members if each not in cluster.founders]


def founders_return(director: Director) -> None:
    """They must wait for the others, who still have the changes."""
    strand_founders(director, 0)


def founders_return_late(director: Director) -> None:
    """By then the hosts have backed off, and ask seldom."""
    strand_founders(director, director.random.uniform(1, 4))


def founders_recover(director: Director) -> None:
    """The operator gives up the newcomers, who then come back all the same."""
    cluster = director.cluster
    if cluster.founders != cluster.servers:
        return  # those given up would be a majority of their own
    set_walls_right(director)
    newcomers = strand_founders(director, 0)
    director.recover()
    director.frameless_era = director.status["era"]
    director.await_steerer()
    with cluster.window("meeting", winners=[each.name for each in cluster.founders],
                        losers=[each.name for each in newcomers],
                        absent=[each.name for each in newcomers]):
        director.settle()
        time.sleep(2)


def same_disks_return_twice(director: Director) -> None:
    """Either the date or the hosts must keep the epochs rising."""
    cluster = director.cluster
    by_date = director.random.random() < 0.5
    set_walls_right(director)
    disks = {server: cluster.saved_state(server) for server in cluster.servers + cluster.spares}
    for _ in range(2):
        with cluster.only_hosts_call():
            for node in cluster.hosts if by_date else cluster.servers + cluster.spares:
                if by_date:
                    cluster.pause(node)
                else:
                    cluster.bend(node, "wall", -1000 * SECOND)
            reboot_on(director, disks)
            time.sleep(0 if by_date else HOSTS_CALL_WITHIN)
        director.await_steerer()
        director.settle()
        cluster.admin("steer", "transfer")
        let_hosts_hear(director)


def two_recoveries(director: Director) -> None:
    """Each half is recovered while the other is down. Then the first comes back, one by one."""
    cluster = director.cluster
    members = director.random.sample(director.members, len(director.members))
    half = len(members) // 2
    first, second = members[:half], members[half:2 * half]
    set_walls_right(director)
    for survivors in first, second:
        for server in cluster.servers + cluster.spares:
            if server not in survivors:
                cluster.kill(server)
        for server in survivors:
            if director.random.random() < 0.3:
                cluster.power_off(server)
            cluster.start(server)
        time.sleep(3)
        director.recover()
        director.await_steerer()
        director.sleep(0.5, 2)
    with cluster.window("meeting", winners=[each.name for each in second],
                        losers=[each.name for each in first], absent=[]):
        for server in first + members[2 * half:]:
            director.add(server)
            await_following(director, server)
