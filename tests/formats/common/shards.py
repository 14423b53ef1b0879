"""What test_shards.py shares with other tests."""

from exactmerge.formats.layout import Layout, Matrix, Tensor


def layout_of(*shapes, dtypes=("BF16",), fixed=()):
    matrices = [Matrix(f"w{n}", f"m{n}", "linear", dtypes[n % len(dtypes)], *shape) for n, shape in enumerate(shapes)]
    tensors = [Tensor(one.key, one.dtype, one.stored_shape, "model.safetensors") for one in matrices]
    tensors += [Tensor(f"f{n}", "U8", (size,), "model.safetensors") for n, size in enumerate(fixed)]
    return Layout(tuple(tensors), (), tuple(matrices))
