"""The processes of one site under torchrun or accelerate. The first talks to the cluster, and tells the others."""

import atexit
import datetime
import functools
import os
import secrets
import threading
from collections.abc import Callable, Iterable
from typing import Any, TypeVar, cast

import torch
import torch.distributed as dist

from exactmerge.errors import ExactMergeError, Refused
from exactmerge.train.command.options import SHIFT

T = TypeVar("T")
PATIENCE = datetime.timedelta(days=365)  # A wait for a version has no limit, and torch's usual one is 30 minutes.


class Group:
    """Every process must make the same calls in the same order. A single process is a group too."""

    def __init__(self) -> None:
        if int(os.environ.get("WORLD_SIZE", 1)) > 1 and not dist.is_initialized():
            if torch.cuda.is_available():
                torch.cuda.set_device(int(os.environ.get("LOCAL_RANK", 0)) % torch.cuda.device_count())
            # The launcher's store outlives a day's processes, and still has their addresses on the next.
            store, position, size = next(dist.rendezvous("env://"))  # type: ignore[attr-defined]
            backend = "cpu:gloo,cuda:nccl" if torch.cuda.is_available() else "gloo"
            store = dist.PrefixStore(os.environ.get(SHIFT, "default_pg"), store)  # type: ignore[attr-defined]
            dist.init_process_group(backend, store=store, rank=position, world_size=size)
            atexit.register(lambda: dist.is_initialized() and dist.destroy_process_group())
        self.position, self.size = (dist.get_rank(), dist.get_world_size()) if dist.is_initialized() else (0, 1)
        self.leads = self.position == 0
        self._channel = dist.new_group(backend="gloo", timeout=PATIENCE) if self.size > 1 else None
        self._sending, self._process = threading.Lock(), os.getpid()
        self._name = self.each("Learner", secrets.token_hex)[0]  # The launcher's store may outlive these processes.

    def each(self, step: str, action: Callable[[], T]) -> list[T]:
        """What `action` gives in each process. If it is refused in one, it is in all."""
        if self.size == 1:
            return [action()]
        try:
            outcome: Any = action()
        except ExactMergeError as error:
            outcome = error
        gathered: list[Any] = [None] * self.size
        dist.all_gather_object(gathered, (step, outcome), group=self._channel)
        if len(steps := sorted({step for step, _ in gathered})) > 1:
            raise Refused(f"one process is at `{steps[0]}` and another at `{steps[1]}`; make each call in all of them")
        return [_unless_failed(outcome) for _, outcome in gathered]

    def lead(self, step: str, action: Callable[[], T], hear: Callable[[Any], None] | None = None) -> T:
        """What `action` gives in the first process. The others `hear` whatever it tells them meanwhile."""
        if self.size == 1:
            return action()
        self.each(step, lambda: None)
        if self.leads:
            try:
                outcome: Any = action()
            except ExactMergeError as error:
                outcome = error
            self._broadcast((True, outcome))
        else:
            last, outcome = self._broadcast(None)
            while not last:
                if hear:
                    hear(outcome)
                last, outcome = self._broadcast(None)
        return cast(T, _unless_failed(outcome))

    def first_word(self, key: str, value: float) -> float:
        """The value of whichever process gave this key first. It waits for none, so one may call it alone."""
        if self.size == 1 or os.getpid() != self._process:  # A forked worker must not use its parent's connection.
            return value
        return float(_store().compare_set(self._name + key, "", repr(value)))

    def forget_words(self, keys: Iterable[str]) -> None:
        """Once every process is past them."""
        for key in keys if self.size > 1 else ():
            _store().delete_key(self._name + key)

    def tell(self, message: Any) -> None:
        """From any thread of an action that `lead` runs."""
        if self.size > 1:
            self._broadcast((False, message))

    def add_up(self, tensors: list[torch.Tensor]) -> None:
        """Replace each tensor by its sum over the processes."""
        if self.size > 1:
            flat = torch.cat([tensor.flatten() for tensor in tensors])
            dist.all_reduce(flat)
            for tensor, total in zip(tensors, torch.split(flat, [tensor.numel() for tensor in tensors]), strict=True):
                tensor.copy_(total.view_as(tensor))

    def share(self, tensors: list[torch.Tensor]) -> None:
        """Give each tensor the values that it has in the first process."""
        for tensor in tensors if self.size > 1 else ():
            dist.broadcast(values := tensor.detach().cpu().contiguous(), 0, group=self._channel)
            tensor.data.copy_(values)

    def _broadcast(self, message: Any) -> Any:
        box = [message]
        with self._sending:
            dist.broadcast_object_list(box, 0, group=self._channel)
        return box[0]


@functools.cache
def own_group() -> Group:
    """This process's. Once it is made, "cuda" means the process's own GPU."""
    return Group()


@functools.cache
def side_group() -> Group:
    """For the threads that work beside the training, whose calls come in an order of their own."""
    return Group()


def _store() -> Any:
    return dist.distributed_c10d._get_default_store()


def _unless_failed(outcome: T) -> T:
    if isinstance(outcome, ExactMergeError):
        raise outcome
    return outcome
