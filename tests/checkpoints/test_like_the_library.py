"""The reader of safetensors files takes what the library takes, and nothing else."""

import struct

import pytest
import safetensors

from exactmerge import Refused
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.tensorfile import TensorFile
from exactmerge.formats.layout import Tensor


def file_of(header, size):
    return struct.pack("<Q", len(header)) + header.encode() + bytes(size)


@pytest.mark.parametrize(
    ("row", "size", "valid"),
    [
        ('"dtype":"U8","shape":[2],"data_offsets":[0,2]', 2, True),
        ('"dtype":"U8","shape":[2],"data_offsets":[0,2],"x":["-0"],"x":-0', 2, True),
        ('"dtype":"I8","dtype":"U8","shape":[2],"data_offsets":[0,2]', 2, False),
        ('"dtype":"U8","shape":[2],"data_offsets":[-0,2]', 2, False),
        ('"dtype":"U8","shape":[-0],"data_offsets":[0,0]', 0, False),
        ('"dtype":"F4","shape":[2,3],"data_offsets":[0,3]', 3, True),
        ('"dtype":"F4","shape":[3],"data_offsets":[0,1]', 1, False),
        ('"dtype":"F6_E2M3","shape":[4],"data_offsets":[0,3]', 3, True),
        ('"dtype":"F6_E3M2","shape":[4],"data_offsets":[0,4]', 4, False),
    ],
)
def test_the_reader_agrees_with_the_library(tmp_path, row, size, valid):
    (path := tmp_path / "a.safetensors").write_bytes(data := file_of('{"a":{' + row + "}}", size))
    if valid:
        entry = TensorFile(path).entries["a"]
        assert len(safetensors.deserialize(data)[0][1]["data"]) == Tensor("a", entry.dtype, entry.shape, "a").size
    else:
        with pytest.raises(safetensors.SafetensorError):
            safetensors.deserialize(data)
        with pytest.raises(Refused, match="damaged"):
            TensorFile(path)


def test_a_base_may_have_a_header_as_long_as_the_library_reads(tmp_path):
    header = '{"model.layers.0.q_proj.weight":{"dtype":"F32","shape":[4,4],"data_offsets":[0,64]}}'
    (tmp_path / "model.safetensors").write_bytes(file_of(header.ljust(33 << 20), 64))
    (tmp_path / "config.json").write_text("{}")
    assert [tensor.size for tensor in Checkpoint(tmp_path).layout(["q_proj"]).tensors] == [64]
