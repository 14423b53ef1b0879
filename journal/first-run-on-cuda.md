# The first run on CUDA

Until now the code for GPUs had run only on a stand-in device in host memory. Reading had suggested that a GPU site without the Hub could not load its model, and [that was mended](hub-kernels.md) before this run.

It ran once, at `899e76f1`, on one H200 with no network. The libraries were transformers 5.27.1, PEFT 0.22.0 and torch 2.11.0, which is older than the package asks for.
The model was a random Llama of two layers and width 512, and each cluster was a real one of one node.

| Run | Result |
|---|---|
| `train`, beside a stand-in Hub that refuses all | Accepted, with no request to the Hub |
| `simulate` with ranks 4, 16 and 64, and with gradient checkpointing | Both ended with 0 |
| `train` for four rounds: plain, with deadlines, and with gradient checkpointing | All ended with 0 |
| Plain PEFT under `run`, two rounds: bfloat16, float16, TF32, fused AdamW, `device_map` | All verified and accepted. The worst error against a float64 mean was 4.9e-8 |
| The same with a hook of the script's own, not allowed | Refused, with the hook's name |
| Two Learners of ranks 4 and 32 with a Trainer, four rounds: plain, and compiled | The worst error was 4.7e-8 in both |
| A Learner with `overlap`, four rounds | It ran to its end. Its merge was not compared |

Not run: quantized bases, CUDA graphs, several GPUs, a model of real size, and any timing.
