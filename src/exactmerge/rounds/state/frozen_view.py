"""A copy of a view that stays at its revision, so that a thread can read it while the node moves on.

Facts never change, so only the tables that hold them are copied. That takes a hundredth of the time of a walk.
"""

from collections import defaultdict
from copy import copy
from typing import TypeVar

from exactmerge.rounds.state.view import Model, View

T = TypeVar("T")


def _with_own_tables(holder: T) -> T:
    twin = copy(holder)
    vars(twin).update({name: table.copy() for name, table in vars(holder).items() if isinstance(table, dict | set)})
    return twin


def of_model(model: Model) -> Model:
    twin = _with_own_tables(model)
    twin.roll, twin.memo = _with_own_tables(model.roll), model.memo
    twin._by_round = defaultdict(list, {model.round.number: model.accepted.copy()})
    twin.drop_totals()
    return twin


def of(view: View) -> View:
    """Its lineage and its models' `trainings` still follow the node's own, and must not be read."""
    twin = _with_own_tables(view)
    twin.blobs_by_model = {model_id: blobs.copy() for model_id, blobs in view.blobs_by_model.items()}
    twin.rows_by_book = {prefix: rows.copy() for prefix, rows in view.rows_by_book.items()}
    twin.models = {name: of_model(model) for name, model in view.models.items()}
    return twin
