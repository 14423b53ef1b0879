"""Made-up labels for records that have none: spherical k-means on their words. No I/O."""

import re
from collections import Counter
from collections.abc import Sequence

import numpy as np

from exactmerge.arithmetic.types import Array

TOPICS = 10
WORDS = 2048  # the commonest ones are used
FITTED = 4096  # records that the centres are fitted to
PASSES = 15
WORD = re.compile(r"[\u0e00-\u0e7f\u2e80-\u9fff]|[^\W\d]+")  # In scripts without spaces, each letter is a word.


def topics(texts: Sequence[str], draw: np.random.Generator) -> list[int]:
    sample = [texts[at] for at in draw.permutation(len(texts))[:FITTED]]
    common = Counter(word for text in sample for word in _words(text)).most_common(WORDS)
    columns = {word: at for at, (word, _) in enumerate(common)}
    rarity = np.log([len(sample) / count for _, count in common], dtype=np.float32)

    def vectors(some: Sequence[str]) -> Array:
        found = np.zeros((len(some), len(columns)), np.float32)
        for row, text in zip(found, some, strict=True):
            row[[columns[word] for word in _words(text) if word in columns]] = 1
        return _unit(found * rarity)

    points = vectors(sample)
    centres = points[:1]
    while len(centres) < min(TOPICS, len(points)):  # Each begins at the record that is least like those so far.
        likeness = (points @ centres.T).max(1) + ~points.any(1)
        centres = np.vstack([centres, points[likeness.argmin()]])
    for _ in range(PASSES):
        nearest = (points @ centres.T).argmax(1)
        centres = _unit(np.stack([points[nearest == topic].sum(0) for topic in range(len(centres))]))
    blocks = (vectors(texts[first : first + FITTED]) for first in range(0, len(texts), FITTED))
    return [topic for block in blocks for topic in (block @ centres.T).argmax(1).tolist()]


def _words(text: str) -> list[str]:
    return list(dict.fromkeys(WORD.findall(text.lower())))


def _unit(rows: Array) -> Array:
    unit: Array = rows / np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), 1e-12)
    return unit
