"""Which layers of a model with code of its own are Conv1D, and so store (in, out). The code is read, and never run."""

import ast
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field

Shapes = Mapping[str, tuple[int, ...]]  # by key
KINDS = {"Conv1D": True, "Linear": False}


@dataclass(slots=True)
class Built:
    """The kinds of layer that the code makes, by the name that it gives them."""

    alone: dict[str, set[bool]] = field(default_factory=lambda: defaultdict(set))  # `self.up = Linear(...)`
    listed: dict[str, set[bool]] = field(default_factory=lambda: defaultdict(set))  # in a Sequential or the like
    unnamed: set[bool] = field(default_factory=set)  # in a factory, under an alias, or added to a list later

    def named(self, module: str) -> set[bool]:
        *_, name = ["", *(part for part in module.split(".") if not part.isdecimal())]
        return self.alone[name] if module.rpartition(".")[2] == name else self.listed[name]


def _name(node: ast.AST) -> str:
    match node:
        case ast.Name(id=name) | ast.Attribute(attr=name) | ast.Constant(value=str(name)):
            return name
    return ""


def _assigned(node: ast.AST) -> Iterator[tuple[str, ast.expr]]:
    """To attributes and to keys. A local variable's name says nothing of the layer's."""
    match node:
        case ast.Assign(targets=targets, value=value):
            yield from ((target.attr, value) for target in targets if isinstance(target, ast.Attribute))
        case ast.AnnAssign(target=ast.Attribute(attr=name), value=ast.expr() as value):
            yield name, value
        case ast.Call(func=func, keywords=keywords) if _name(func) in ("dict", "OrderedDict"):
            yield from ((each.arg or "", each.value) for each in keywords)
        case ast.Dict(keys=keys, values=values):
            yield from ((_name(key), value) for key, value in zip(keys, values, strict=True) if key)


def _layers(value: ast.expr, is_listed: bool = False) -> Iterator[tuple[ast.expr, bool]]:
    """The classes that an expression plainly builds, and whether in a list. A wrapper may name its layer anything."""
    match value:
        case ast.Call(func=func) if _name(func) in KINDS:
            yield func, is_listed
        case ast.Call(func=ast.Attribute(value=ast.Call() as layer)):  # as in `Linear(...).to(dtype)`
            yield from _layers(layer, is_listed)
        case ast.Call(func=func, args=parts) if _name(func) in ("Sequential", "ModuleList"):
            yield from (found for part in parts for found in _layers(part, True))
        case ast.List(elts=parts) | ast.Tuple(elts=parts):
            yield from (found for part in parts for found in _layers(part, True))
        case ast.ListComp(elt=part) | ast.GeneratorExp(elt=part) | ast.Starred(value=part):
            yield from _layers(part, True)
        case ast.IfExp(body=one, orelse=other):
            yield from (*_layers(one, is_listed), *_layers(other, is_listed))


def _read(code: str) -> Built:
    try:
        nodes = list(ast.walk(ast.parse(code)))
    except (SyntaxError, ValueError, RecursionError, MemoryError):  # A newer Python may run it all the same.
        return Built(unnamed={kind for name, kind in KINDS.items() if name in code})
    built, explained = Built(), set[ast.AST]()
    for node in nodes:
        match node:
            case ast.Call(func=ast.Name(id="isinstance" | "issubclass" | "super")):
                explained.update(ast.walk(node))
            case ast.AnnAssign(annotation=ast.expr() as hint) | ast.arg(annotation=ast.expr() as hint):
                explained.update(ast.walk(hint))
        for name, value in _assigned(node):
            for kind, is_listed in _layers(value):
                (built.listed if is_listed else built.alone)[name].add(KINDS[_name(kind)])
                explained.add(kind)
    uses = (node for node in nodes if isinstance(node, ast.Name | ast.Attribute) and node not in explained)
    renamed = (node.name for node in nodes if isinstance(node, ast.alias) and node.asname)
    built.unnamed = {KINDS[name] for name in (*map(_name, uses), *renamed) if name in KINDS}
    return built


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
    built = _read(code)
    beside: dict[str, set[bool]] = defaultdict(set)
    for module, is_conv1d in shown.items():
        if is_conv1d is not None and (is_conv1d or f"{module}.bias" in shapes):
            beside[module.rpartition(".")[0]].add(is_conv1d)

    def evidence(module: str) -> set[bool]:
        if (is_conv1d := shown[module]) is not None:
            return {is_conv1d}
        # A name in the code may be another class's, so its neighbours and all that is built unnamed must agree.
        return built.named(module) and built.named(module) | built.unnamed | beside[module.rpartition(".")[0]]

    in_model = {kind for module in modules for kind in evidence(module)}

    def settled(module: str) -> bool | None:
        kinds = evidence(module)
        if len(kinds) != 1 and stated is not None:
            # The statement may be meant for other layers, so it does not overrule the kind that the code names.
            return None if (not stated) in built.named(module) else stated
        kinds = kinds or (beside[module.rpartition(".")[0]] or in_model or {False}) | built.unnamed
        return None if len(kinds) > 1 else True in kinds

    return {module: settled(module) for module in modules}
