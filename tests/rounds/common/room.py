"""What test_room.py shares with other tests."""

from exactmerge.rounds.state.facts import Presence


def tell(toy, nodes, **facts):
    for node, incarnation in toy.holders(nodes).items():
        toy.put(f"alive/{node}", Presence(incarnation, **facts))
