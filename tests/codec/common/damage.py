"""What test_damage.py shares with other tests."""


def mutated(data, random):
    data = bytearray(data)
    for _ in range(random.integers(1, 4)):
        # Half of the damage goes to the first bytes, where the fields and tables are.
        at = int(random.integers(len(data) if random.random() < 0.5 else min(len(data), 200)))
        count = int(random.integers(1, 9))
        flipped = bytes([data[at] ^ 1 << count - 1])
        replacement, replaced = [
            (flipped, 1),
            (random.bytes(count), count),
            (random.bytes(count), 0),
            (b"", count),
            (bytes(count), count),
            (b"\xff" * count, count),
        ][random.integers(6)]
        data[at : at + replaced] = replacement
    return bytes(data)
