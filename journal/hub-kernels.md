# Keeping a site off the Hugging Face Hub

**The problem.** transformers 5.27 fetches kernels for CUDA in `from_pretrained`, and again in `train()`. bitsandbytes 0.51 fetches one when PEFT imports it, on a CPU with AVX-512 BF16.
A local stand-in for the Hub showed both, with the CPU given transformers' table for CUDA. When it refused, `train` failed and advised `trust_remote_code`, since we matched any error with that word. When it was silent, `train` hung.

| Option | Outcome |
|---|---|
| `use_kernels=False` in our loaders | Too little alone. It misses a site's script, a Learner's `load`, and bitsandbytes. |
| `HF_HUB_OFFLINE=1` | Not built. It also stops `--base NAME`, and the data sets and metrics that a script asks for. It is read once, at import. |
| Defaults in the environment, set by `import exactmerge` | Chosen. Commands, scripts under `run`, their child processes and Learners all pass there. |

`USE_HUB_KERNELS=0` is read at each load. bitsandbytes ignores it, so `LOCAL_KERNELS` points its two kernels at nothing, and it falls back on its own code. `HF_HUB_DISABLE_TELEMETRY=1` stops TRL's report of each Trainer.

**A trap.** A model that was loaded with kernels on raises in `train()` once the variable is 0, even on a CPU. A notebook may import exactmerge after loading its model, so there the variable is left alone. Our own loaders therefore pass `use_kernels` too.

**A kernel that the config names.** With `attn_implementation` in `config.json`, `model create` still called the stand-in, since transformers fetches an attention kernel whatever the variable says. So the model is created without that setting. `eager` stays, since some models answer otherwise without it. An earlier model's stored files cannot change, so the setting also goes wherever a config is written out. It may be a mapping with a kernel for each part, which we first overlooked.

**What remains.** A program that imports bitsandbytes, or builds an adapter, before it imports exactmerge, and not under `run`, has made that call before any code of ours runs. We took importing PEFT to be enough, but the stand-in saw no call from importing PEFT 0.22, a Trainer, TRL or sentence-transformers. We did not measure what the kernels would gain on a GPU.
