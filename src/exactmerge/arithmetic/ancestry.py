"""Whether an adapter's factors descend from the start that it claims. journal/judging-starts.md has the margins.

The merge subtracts the claimed start, so an adapter that began elsewhere erases earlier rounds or repeats them.
Training adds to a row of A and leaves what was there, so each row still shows which row it began as. Rows are compared
by their cosines, which rescaling a component does not change. An older start shows for certain in their signs; see
signs.py. Where the rows are too few for that, or the start had no signs, they are compared with older heads.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace

import numpy as np

from exactmerge.arithmetic.differences import NEAR
from exactmerge.arithmetic.draws import DRAWN_MATRICES, FEW_ROWS, SHORT_ROW, is_foreign, looks_drawn
from exactmerge.arithmetic.movement import FIRST_ROWS, Movement, movement_of
from exactmerge.arithmetic.pulled import pulled_b
from exactmerge.arithmetic.signs import Signs
from exactmerge.arithmetic.types import BFLOAT16, Array, Factors, Head
from exactmerge.errors import Refused

# Unrelated rows of length n have a cosine of about 1 / sqrt(n). A row counts as kept from this many times that.
KEPT_DEVIATIONS = 4.0
KEPT_COSINE = 0.6  # which is enough however short the rows are
QUICK_COMPONENTS = 4  # The SVD of a round can leave fewer than these as they were, in one matrix of many.
CORNER = 4  # rows of B and columns of A, which nearly always show that training has moved them
# On a scale from -1, for the claimed start, to 1 for an older one.
RESUMED_LEANING = 1 / 3
SAMPLED_VALUES, SAMPLED_COLUMNS = 1 << 14, 1024


def _unit(rows: Array) -> Array:
    wide = rows.astype(np.float64)
    return wide / np.maximum(np.sqrt(_dots(wide, wide)), 1e-300)[:, None]


def _dots(one: Array, other: Array) -> Array:
    dots: Array = np.einsum("ij,ij->i", one, other)
    return dots


def _least_cosine(length: int) -> float:
    return min(KEPT_DEVIATIONS / math.sqrt(length), KEPT_COSINE)


def _held(factors: Factors, b: Array, a: Array) -> tuple[float, float]:
    """The inner products of `b @ a` with the adapter's product and with itself. Mixing components changes neither."""
    b, a = b.astype(np.float64), a.astype(np.float64)
    held = factors.scale * np.vdot(b.T @ factors.b.astype(np.float64), a @ factors.a.astype(np.float64).T)
    return float(held), float(np.vdot(b.T @ b, a @ a.T))


def _holds_half(factors: Factors, b: Array, a: Array) -> bool:
    """Whether the adapter's product is at least as near to `b @ a` as to zero."""
    held, whole = _held(factors, b, a)
    return 2 * held >= whole


def multiplies_its_start(factors: Factors, head: Head, pulled_scale: float) -> bool:
    """Whether the adapter's scale was changed after the pull, with no change to the factors that makes up for it."""
    held, whole = _held(factors, head.b[:, : factors.start_rank], head.a[: factors.start_rank])
    return abs(held - whole * factors.scale / pulled_scale) < abs(held - whole)


def onward(pairs: Iterable[tuple[Factors, Head]]) -> float:
    """The cosine of an adapter's update with the heads: above 0 if it goes on in the direction of earlier rounds."""
    along = updates = heads = 0.0
    for factors, head in pairs:
        b, a, rank = head.b.astype(np.float64), head.a.astype(np.float64), factors.start_rank
        update = Factors(
            np.hstack([factors.scale * factors.b.astype(np.float64), -b[:, :rank]]),
            np.vstack([factors.a.astype(np.float64), a[:rank]]),
            1.0,
            0,
        )
        if not rank:  # A fresh adapter's update stays within the rows that were drawn for it.
            span = np.linalg.qr(update.a.T)[0]
            a = a @ span @ span.T
        held, whole = _held(update, b, a)
        along, updates, heads = along + held, updates + _held(update, update.b, update.a)[1], heads + whole
    return along / math.sqrt(updates * heads) if updates * heads > 0 else 0.0


def _row_cosines(factors: Factors, head: Head) -> Array:
    shared = min(factors.rank, factors.start_rank)
    return _dots(_unit(factors.a[:shared]), _unit(head.a[:shared]))


def _are_kept(factors: Factors, cosines: Array) -> bool:
    kept = np.abs(cosines[factors.a[: len(cosines)].any(axis=1)]) >= _least_cosine(factors.a.shape[1])
    return bool(kept.any() and 2 * kept.sum() >= len(kept))


@np.errstate(all="ignore")
def keeps_its_rows(factors: Factors, head: Head) -> bool:
    """Whether half of A's rows are still those that were pulled."""
    return _are_kept(factors, _row_cosines(factors, head))


def has_lost_its_start(factors: Factors, head: Head, cosines: Array) -> bool:
    """`cosines` are those of A's rows with their starts."""
    if _are_kept(factors, cosines):
        return False
    return not _holds_half(factors, head.b[:, : factors.start_rank], head.a[: factors.start_rank])


def _is_on_its_side(cosines: Array, length: int) -> bool:
    """Whether the rows together lean to their starts by more than chance, and none clearly away.

    A fresh matrix can learn the directions of its start again, but not which way each one pointed.
    """
    least, used = _least_cosine(length), np.count_nonzero(cosines)
    return bool(used and cosines.sum() >= least * math.sqrt(used) and cosines.min() > -least)


def _spans_its_start(factors: Factors, head: Head) -> bool:
    """Whether the rows of A still hold half of the start's rows, in any order or mix."""
    rows, starts = _unit(factors.a), _unit(head.a[: factors.start_rank])
    overlaps = rows @ starts.T
    held = np.sort(np.sum(overlaps * (np.linalg.pinv(rows @ rows.T, hermitian=True) @ overlaps), axis=0))[::-1]
    return bool(held[: np.count_nonzero(rows.any(axis=1))].mean() >= 0.5) if rows.any() else False


def repeats_the_tail(factors: Factors, head: Head) -> bool:
    """Whether the adapter holds components of the head that its base is said to hold already."""
    first = slice(factors.start_rank, min(factors.rank, head.rank, factors.start_rank + QUICK_COMPONENTS))
    b, a = head.b[:, first], head.a[first]
    if not len(a):
        return False
    rows, own = a.astype(np.float64), factors.a[first].astype(np.float64)
    if not factors.start_rank and _dots(own, own).max() < SHORT_ROW**2:
        return False  # The same seed draws the rows again that the head has grown from.
    moved = own - np.copysign(1, _dots(own, rows))[:, None] * rows  # A checkpoint has another version's signs.
    if _dots(moved, moved).max() > NEAR**2 or not b.any():
        return False
    return np.abs(_dots(_unit(factors.b[:, first].T), _unit(b.T))).min() >= 0.5 and _holds_half(factors, b, a)


def has_moved(factors: Factors, head: Head) -> bool:
    """False if the adapter is its start, with any components negated, in any dtype that it may have passed through."""
    if min(factors.rank, factors.start_rank):  # No cast moves a value so far, and this takes a tenth of the time.
        scale = abs(factors.scale)
        pairs = zip(factors.b[:CORNER, 0].tolist(), head.b[:CORNER, 0].tolist(), strict=True)
        if any(abs(abs(new) * scale - abs(old)) > 2**-7 * abs(old) + 2**-23 * scale for new, old in pairs):
            return True
    corner = replace(factors, b=factors.b[:CORNER], a=factors.a[:, :CORNER])
    return _differs(corner, Head(head.b[:CORNER], head.a[:, :CORNER])) or _differs(factors, head)


def _differs(factors: Factors, head: Head) -> bool:
    shared = min(factors.rank, factors.start_rank)
    if factors.rank < factors.start_rank or not factors.scale:
        return bool(factors.start_rank)
    if (factors.b[:, shared:].any(axis=0) & factors.a[shared:].any(axis=1)).any():
        return True
    with np.errstate(all="ignore"):
        a = head.a[:shared].astype(np.float32)
        signs = np.where(_dots(factors.a[:shared].astype(np.float32), a) < 0, np.float32(-1), np.float32(1))
        b, a = pulled_b(head, shared, factors.scale) * signs, a * signs[:, None]
        used = b.any(axis=0)
        return not any(
            np.array_equal(factors.b[:, :shared], b.astype(dtype).astype(factors.b.dtype))
            and np.array_equal(factors.a[:shared][used], a[used].astype(dtype).astype(factors.a.dtype))
            for dtype in (np.float32, np.float16, BFLOAT16)
        )


def _turn(cosines: Array) -> Array:
    """How far each pair of rows has rotated in the plane of their starts, from their cosines with those."""
    turn: Array = cosines - cosines.T
    return turn


@dataclass
class _Comparison:
    """Sums over rows of A, against the claimed start and one older start."""

    rows: int = 0
    values: int = 0
    apart: float = 0.0  # the two starts' squared distance
    moved: float = 0.0  # the squared distance from the nearer one
    toward_older: float = 0.0
    if_older: float = 0.0  # what `toward_older` would be for an adapter that began at the older one
    turned: float = 0.0  # the inner product of the rows' turn from the claimed start with the older one's
    older_turn: float = 0.0  # and of that with itself
    # Of the rows that have opposite signs in the two starts, how many are on the side of each.
    on_claimed_side: int = 0
    on_older_side: int = 0
    unlike_older: int = 0  # rows that have turned from the older start's, or have the other sign

    def add(self, rows: Array, claimed: Array, older: Array) -> None:
        # All from one product, since each call on whole rows lets go of the interpreter's lock.
        stacked = np.concatenate([rows, claimed, older], dtype=np.float64)
        gram = (stacked @ stacked.T).reshape(3, len(rows), 3, len(rows))
        norms = np.maximum(np.sqrt([gram[one, :, one].diagonal() for one in range(3)]), 1e-300)
        with_claimed, with_older, between = (
            gram[one, :, other] / norms[one][:, None] / norms[other] for one, other in ((0, 1), (0, 2), (2, 1))
        )
        opposed = between.diagonal() <= -KEPT_COSINE
        self.on_claimed_side += int(np.count_nonzero(with_claimed.diagonal()[opposed] > 0))
        self.on_older_side += int(np.count_nonzero(with_claimed.diagonal()[opposed] < 0))
        self.unlike_older += int(np.count_nonzero(with_older.diagonal() < KEPT_COSINE))
        aligned = np.where(between.diagonal() < 0, -1.0, 1.0)
        with_older, between = with_older * aligned, between * aligned[:, None]
        to_claimed, to_older = with_claimed.diagonal(), with_older.diagonal()
        new, old, alike = to_claimed**2, to_older**2, between.diagonal() ** 2
        signs = np.sign(np.where(old > new, to_older, to_claimed))
        turn, used = _turn(between), int(np.count_nonzero(gram[0, :, 0].diagonal()))
        self.turned += float(np.sum(_turn(signs[:, None] * with_claimed) * turn))
        self.older_turn += float(np.sum(turn**2))
        self.rows += used
        self.values += rows.size
        self.apart += float(np.sum(1 - alike))
        self.moved += used - float(np.sum(np.maximum(new, old)))
        self.toward_older += float(np.sum(old - new))
        self.if_older += float(np.sum((old + new) * (1 - alike) / (1 + alike)))

    def leaning(self) -> float:
        """0 if the rows are far from both starts, or if training could have carried one start to the other."""
        blurred = max(1 / 16, 100 / max(self.values, 1)) * self.moved + 1e-9
        if self.moved >= 0.75 * self.rows or self.apart <= blurred:
            return 0.0
        return self.toward_older / self.if_older

    def has_its_signs(self) -> bool:
        """Whether every row is on the older start's side, though some would have had to cross over to get there."""
        return self.on_older_side > 0 and not self.unlike_older

    def shares_the_turn(self) -> bool:
        """Whether the rows are mixed as in the older start. Training can retrace a round, but not that round's SVD."""
        return 2 * self.turned >= (1 + RESUMED_LEANING) * self.older_turn


@dataclass
class Ancestry:
    """Judges one upload. Give it each record, then call `finish`. The records' values must be finite."""

    version: int  # that the upload claims to have started from
    vouched: bool  # whether the site says that it means to send an adapter that did not move
    restores: int | None = None  # the version whose weights the claimed one repeats
    _moved: bool = False
    _rank: int = 0
    _sampled: int = 0
    _comparisons: dict[int, _Comparison] = field(default_factory=dict)
    _on_their_side: int = 0  # matrices
    _astray: int = 0  # and the rest
    _relearnt: str | None = None  # one of those, which holds its start's product without the rows of its start
    _surely_fresh: str | None = None  # one like that with more than a few rows, which do not even lean to their starts
    _untaught: int = 0  # matrices that look drawn where the start is zero, which does no harm
    _look_drawn: int = 0  # and elsewhere
    _drawn: list[str] = field(default_factory=list)  # those of them whose rows are foreign to their start
    _is_surely_drawn: bool = False
    _intact: int = 0  # matrices that do not look drawn, and whose rows are each still their start's

    def __post_init__(self) -> None:
        self._signs = Signs(self.version)

    def add(
        self,
        matrix: int,
        factors: Factors,
        head: Head,
        module: str,
        whole: bool = False,
        movement: Movement | None = None,
    ) -> None:
        """A tensor that is trained `whole` is sent as its change, which shows nothing of its start."""
        if factors.start_rank:
            self._add_rows(matrix, factors, head, module, movement or movement_of(factors, head))
        if (
            not self.vouched
            and factors.rank < factors.start_rank
            and head.b[:, factors.rank : factors.start_rank].any()
        ):
            raise Refused(
                f"{module}: the factors have rank {factors.rank}, but their start has rank {factors.start_rank}, so "
                "merging them would erase the rest of it. To change rank, start from the new rank and train that. "
                "To drop those components on purpose, push with assume_start=True",
                "wrong_start",
            )
        if not whole and repeats_the_tail(factors, head):
            self._check_tail(factors, module)
        self._moved = self._moved or has_moved(factors, head)

    def _check_tail(self, factors: Factors, module: str) -> None:
        is_sure = factors.start_rank > 0 or factors.rank >= QUICK_COMPONENTS
        if is_sure or not self.vouched:
            doubt = ". At so low a rank a fresh adapter from an earlier round's seed can look the same: then change "
            raise Refused(
                f"{module}: the factors come from a pull at a higher rank or with more targets, so earlier rounds "
                "would count twice. Push them with the start that they were trained from"
                + ("" if is_sure else f"{doubt}the seed, or push with --assume-start"),
                "wrong_start",
            )

    def _add_rows(self, matrix: int, factors: Factors, head: Head, module: str, movement: Movement) -> None:
        shared = min(factors.rank, factors.start_rank)
        if is_drawn := looks_drawn(factors.a, movement.a):
            self._add_drawn(factors, head, module)
        if movement.first_rows <= min(shared, FIRST_ROWS) * NEAR**2:  # as after nearly all training
            self._signs.add(matrix, [1.0] * min(shared, FIRST_ROWS))
            self._on_their_side += 1
            self._intact += not is_drawn
            return
        cosines = _row_cosines(factors, head)
        self._intact += not is_drawn and bool(np.all(cosines >= KEPT_COSINE))
        if has_lost_its_start(factors, head, cosines):
            raise self._lost_start(module)
        self._signs.add(matrix, cosines.tolist())
        if _is_on_its_side(cosines, factors.a.shape[1]):
            self._on_their_side += 1
        else:
            self._astray += 1
            is_sure = shared > FEW_ROWS and cosines.sum() <= 0
            is_news = not (self._surely_fresh if is_sure else self._relearnt)
            if is_news and head.b[:, : factors.start_rank].any() and not _spans_its_start(factors, head):
                self._relearnt, self._surely_fresh = module, module if is_sure else None

    def _add_drawn(self, factors: Factors, head: Head, module: str) -> None:
        if not head.b[:, : factors.start_rank].any():
            self._untaught += 1
            return
        self._look_drawn += 1
        if is_foreign(factors, head):
            self._drawn.append(module)
            self._is_surely_drawn |= factors.rank > FEW_ROWS

    def _lost_start(self, module: str, way_out: str = "") -> Refused:
        return Refused(
            f"{module}: the factors did not start from those of version {self.version}, so merging them would "
            "erase earlier rounds. The adapter was made afresh from the pulled config, or resumed from an old "
            "checkpoint, or PEFT did not load these factors (it then warns of missing adapter keys). Train again "
            f"from the pulled adapter, loaded with PeftModel.from_pretrained{way_out}",
            "wrong_start",
        )

    def takes_as_sample(self, factors: Factors, is_telling: bool = True) -> bool:
        """Whether to `compare` this record too. A whole adapter is resumed or not, so a few records tell.

        A matrix that no round has trained has the same rows in every version, and is not telling.
        """
        if not (factors.start_rank and is_telling) or self._sampled >= SAMPLED_VALUES:
            return False
        self._sampled += factors.a[: factors.start_rank, :SAMPLED_COLUMNS].size
        return True

    def compare(self, factors: Factors, head: Head, older: Mapping[int, Head]) -> None:
        """`older` holds the same matrix's head in some earlier versions."""
        rank = min(factors.rank, factors.start_rank)
        sample, self._rank = np.s_[:rank, :SAMPLED_COLUMNS], max(self._rank, rank)
        for version, old in older.items():
            if rank <= FEW_ROWS and self._is_undone(version):
                continue  # Training from restored weights retraces the rounds that were undone.
            comparison = self._comparisons.setdefault(version, _Comparison())
            comparison.add(factors.a[sample], head.a[sample], old.a[sample])

    def _is_undone(self, version: int) -> bool:
        return self.restores is not None and version > self.restores

    def _descends_from(self, version: int) -> bool:
        """A rollback, also one of some rounds ago, leaves versions that lie ahead of the start, where training goes.

        Only the version that the claimed one was merged from is sure to lie behind it.
        """
        comparison, is_behind = self._comparisons[version], self.restores is None and version == self.version - 1
        if comparison.on_claimed_side and not comparison.on_older_side:  # No training takes a row across.
            return False
        return comparison.leaning() > RESUMED_LEANING and (is_behind or comparison.shares_the_turn())

    def check_descent(self) -> None:
        older = {version: it.moved for version, it in self._comparisons.items() if self._descends_from(version)}
        is_sure = self._rank > FEW_ROWS and not all(map(self._is_undone, older))
        if older and (is_sure or not self.vouched):
            doubt = "A rollback" if self._rank > FEW_ROWS else "So low a rank"
            way_out = "" if is_sure else f". {doubt} can mislead: if nothing was resumed, push with --assume-start"
            raise Refused(
                f"the factors descend from version {min(older, key=older.__getitem__)} or earlier, not from version "
                f"{self.version}, so an old update would count again. A Trainer does this when it resumes an earlier "
                f"round's checkpoint. Train again from the pulled adapter, with an empty output_dir{way_out}",
                "wrong_start",
            )
        # These few starts are the likely ones, so their signs count however few the rows are.
        if alike := [version for version, it in self._comparisons.items() if it.has_its_signs()]:
            self._check_signs_of(max(alike), is_sure=False)

    def _check_signs_of(self, version: int, is_sure: bool) -> None:
        if is_sure or not self.vouched:
            way_out = "" if is_sure else ". So few rows can mislead: if nothing was resumed, push with --assume-start"
            raise Refused(
                f"the factors descend from version {version}, not from version {self.version}, so an old update would "
                "count again. A Trainer does this when it resumes an earlier round's checkpoint. Train again from the "
                f"pulled adapter, with an empty output_dir{way_out}",
                "wrong_start",
            )

    def _check_relearnt(self) -> None:
        # A trainer that mixes components anew, or trains until many rows are lost, does so in more than a few matrices.
        if not self._relearnt or self._on_their_side < 3 * self._astray:
            return
        if self._surely_fresh:
            raise self._lost_start(self._surely_fresh)
        if not self.vouched:
            way_out = ". Very hard training can mislead: if all was loaded, push with --assume-start"
            raise self._lost_start(self._relearnt, way_out)

    def _check_drawn(self) -> None:
        matrices = self._on_their_side + self._astray - self._untaught
        # Weight decay and mixing can make some pulled matrices look drawn, and hardly ever most of them.
        # But mixing leaves none intact, as loading only a part does. With few rows, negating at random would.
        explained = self._look_drawn + (self._intact if self._is_surely_drawn else 0)
        if len(self._drawn) < max(1, DRAWN_MATRICES * matrices) or 4 * explained < 3 * matrices:
            return
        if self._is_surely_drawn:
            raise self._lost_start(self._drawn[0])
        if not self.vouched:
            way_out = ". Only if your trainer shortens and negates the pulled rows of A, push with --assume-start"
            raise self._lost_start(self._drawn[0], way_out)

    def finish(self) -> None:
        if earlier := self._signs.earlier_start():
            self._check_signs_of(*earlier)
        self.check_descent()
        self._check_relearnt()
        self._check_drawn()
        if not (self._moved or self.vouched):
            raise Refused(
                "the adapter did not move from its start, so it would only dilute the other sites' updates. Check "
                "that it was loaded with is_trainable=True and that training ran. To send no change on purpose, "
                "push with --assume-start (assume_start=True)",
                "untrained",
            )
