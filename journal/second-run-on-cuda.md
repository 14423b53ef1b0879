# The second run on CUDA

Since [the first run](first-run-on-cuda.md), the `Learner`'s layers had been rewritten, and two crashes on CUDA had been predicted and mended by reading alone: a push after CUDA graphs, and a switch of versions under autocast.

This run was at `468a0504`, shortly before 0.11.0, on one H200 with no network. The libraries were transformers 5.27.1, PEFT 0.22.0, bitsandbytes 0.51.0 and torch 2.11.0, which is older than the package asks for.
The models were random Llamas of two layers and widths of 64 to 2,048, and each cluster was a real one. Each case ran once, with up to 15 at a time, so nothing was timed.

| Run | Result |
|---|---|
| A Trainer with `torch_compile_mode="reduce-overhead"` under a `Learner`, and one in the default mode | Both pushes were accepted |
| A loop with `overlap` that is wholly under autocast, and one with only its passes under it | Both switched, and ran their four rounds |
| Two Learners of ranks 4 and 32 for five rounds: bfloat16 with fused AdamW, float16 with reentrant checkpointing, CUDA graphs, NF4 with checkpointing, and int8 | All verified. The worst error against a float64 mean was 5.7e-8. After each version, the first Learner's frozen weights equalled those of a fresh load |
| Their gradients against float32's, beside plain PEFT's in 16 bits on the same weights | Under 2% off, and about as far as PEFT's. With int8 they were up to 2.0% off and PEFT's up to 1.1%, but PEFT's layers were not quantized |
| A Learner with `overlap` for five rounds: plain, NF4, and CUDA graphs | All verified, and equal to a fresh load after each switch. A graph's loss was within 0.002 of an eager pass |
| Four rounds with `overlap` under habits of GPU scripts: a default device, a default dtype of bfloat16, a side stream, TF32 with deterministic algorithms, a model that is moved to the CPU before each push, a Trainer under autocast, and float16 with 8-bit AdamW | All verified |
| Plain PEFT under `run` for two rounds: NF4, int8, float16 with 8-bit AdamW, and CUDA graphs | All accepted. The worst error was 5.7e-8 |
| `train` for four rounds: plain, with deadlines, and in 4 bits. `simulate`: with ranks 4, 16 and 64, and in 4 bits | All ended with 0 |
| `tests/verify/test_devices.py`, with FSDP 1 and 2 in one process | Two cases failed, from [one bug](bugs/quantized-codes-on-two-devices.md). The others passed |
| `tests/train/test_device.py`, with differential privacy | Five passed. Two failed before they trained, since pytest 9.1 gives a deleted folder's name out again, and the tests name their models by it. 9.2 does not |

A wrong guess: we also compared the merges under `overlap` with the sum of all steps, and took a gap of 15% on a CPU for a fault. On the GPU it was 29 to 59%.
But a switch [carries at most half](training-on.md) of the steps that were taken ahead, so that sum is no reference, and those merges remain unchecked on CUDA.

Not run: torch 2.13 or later, several GPUs, another model of GPU, a model of real size or of another family, the site's image and its systemd unit, and any timing. The bug's fix has run only on a stand-in device.
