"""What test_base.py shares with other tests."""

from concurrent.futures import ThreadPoolExecutor

from safetensors.numpy import load_file

from exactmerge.checkpoints.writer import CheckpointWriter


def tensors_in(folder):
    return {key: value for path in folder.glob("*.safetensors") for key, value in load_file(path).items()}


def rewrite(checkpoint, layout, folder, dtype=None):
    writer = CheckpointWriter(folder, layout, dtype)
    with ThreadPoolExecutor(4) as pool:
        jobs = [pool.submit(writer.write_fixed, chunk, checkpoint.read(chunk)) for chunk in layout.fixed_chunks()[::-1]]
        jobs += [pool.submit(writer.write_matrix, i, checkpoint.matrix(spec)) for i, spec in enumerate(layout.matrices)]
    assert not any(job.result() for job in jobs)
    writer.close(sync=True)
