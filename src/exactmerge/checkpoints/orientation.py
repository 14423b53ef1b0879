"""Which layers of a model with code of its own are Conv1D, and so store (in, out). The code is read, and never run."""

import re
from collections import defaultdict
from collections.abc import Mapping, Sequence

Shapes = Mapping[str, tuple[int, ...]]  # by key
# As in `self.c_proj = Conv1D(...)` or `dict(up=nn.Linear(...))`, outside a comment.
BUILT = re.compile(r"\b(\w+) *= *(?:\w+\.)*(Conv1D|Linear)\(")
COMMENT = re.compile(r"#.*")


def _shown_by_shapes(module: str, shapes: Shapes, has_biases: bool) -> bool | None:
    """A bias is as long as the output, and a Conv1D always has one."""
    (rows, columns), bias = shapes[f"{module}.weight"], shapes.get(f"{module}.bias")
    if bias is None and has_biases:
        return False
    if bias is None:  # GPT-2's fused attention weight has three outputs for each input.
        return True if module.rpartition(".")[2] == "c_attn" and columns == 3 * rows else None
    return None if rows == columns else bias == (columns,)


def are_conv1d(modules: Sequence[str], shapes: Shapes, code: str, stated: bool | None) -> dict[str, bool | None]:
    """None for a layer that could be either. What is `stated` holds for those that the model does not show."""
    has_biases = any(f"{module}.bias" in shapes for module in modules)
    shown = {module: _shown_by_shapes(module, shapes, has_biases) for module in modules}
    built: dict[str, set[bool]] = defaultdict(set)
    for name, kind in BUILT.findall(COMMENT.sub("", code)):
        built[name].add(kind == "Conv1D")
    beside: dict[str, set[bool]] = defaultdict(set)
    for module, is_conv1d in shown.items():
        if is_conv1d is not None and (is_conv1d or f"{module}.bias" in shapes):
            beside[module.rpartition(".")[0]].add(is_conv1d)

    def evidence(module: str) -> set[bool]:
        if (is_conv1d := shown[module]) is not None:
            return {is_conv1d}
        # A name in the code may be another class's, while this layer is inherited. So its neighbours must agree.
        parent, _, name = module.rpartition(".")
        return built[name] and built[name] | beside[parent]

    in_model = {kind for module in modules for kind in evidence(module)}

    def settled(module: str) -> bool | None:
        kinds = evidence(module)
        if len(kinds) != 1 and stated is not None:
            return stated
        kinds = kinds or beside[module.rpartition(".")[0]] or in_model
        return None if len(kinds) > 1 else True in kinds

    return {module: settled(module) for module in modules}
