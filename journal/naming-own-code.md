# Naming a script's own code, in place of running it

**The problem.** An adapter that was trained under a hook or a patch that changes the answers does not fit the merged model. The verifier used to run the model with and without the script's code, and compare ([the probe](altered-code.md)).
That asks whether two programs agree, which cannot be decided, and it asks by calling code that has side effects. Four rounds of fixes took it to over 1,000 lines, with 25 expected failures.
A steering hook in a `with` block was verified. Right scripts hung on their own locks, or lost items of their queues. On transformers 4 an ImportError switched the probe off, and nothing said so.

**The question that can be decided** is which code is on the model. The verifier lists it before each step, keeps the union, and puts it in the proof. The site allows names, and the admin sees and limits them.

| Run (tiny models, on the CPU) | The probe | Naming, with nothing allowed |
|---|---|---|
| 20 ordinary runs: a loop, Trainer in eight ways, Accelerate, `device_map`, Opacus, TRL in four, sentence-transformers in four | Verified | Verified, no name |
| Liger's patch of an instance, with made-up gradients, since its kernels need a GPU | Could not run | Verified, no name |
| 332 architectures as they are built | | No name |
| A logging hook | Verified | Named |
| A steering hook in a `with` block | **Verified** | Named |
| A patch in a `with` block | **Verified** | Named, since the verifier looks in the pass too |

| Option | Outcome |
|---|---|
| A fifth round of fixes to the probe | No. Each fix had opened another case. |
| End the proof at a name | The prototype did. A logger then needs `--assume-start`, and the chain stops checking the start. |
| Stop the run at the first name | It loses no training, but a hook that comes late would end a long run. |
| **Keep the proof's state, add the names, and refuse the push** | Chosen. The same adapter goes through once the option is given. |
| Wrap `Module.__setattr__`, to see a patch that comes and goes | Not built. It is on every module's path and `torch.compile` treats it specially, and a class's patch would still pass. |

**What the prototype got wrong.**

- Dynamic RoPE sets its own `max_seq_len_cached`, which was named. A setting that the class's own code assigns is now skipped.
- A negated table in XGLM passed, since only the probe had looked at tables that a module may rebuild. They are now compared, as far as both reach, with what the class computes.
- Once a file has a patch, its classes are read again, and are then other objects. CLIP's activation was named for that. Classes are now compared by where they are written.
- It named a dropout that was set by hand. TRL does that itself on models that have one, so settings that act only in training are free.
- `torch.compile` of one layer leaves its graph in the globals of the model's file, where it was found as a patch for the rest of the process.

**A cover is small.** The ledger keeps each site's names, so they get 1 KB. Longer lists are joined into patterns by module, then by package. A policy's pattern matches such a joined name only if it covers all that the name stands for.

**A Learner's work is only in memory.** Its refusal comes before the push changes anything, so it can be repeated. Saved work keeps its names, and a restart that does not allow them drops it. Otherwise a restart without the hook would have sent that work as clean.

At first only `overlap` saved it. Stopping a Learner at its first step was weighed, but a hook that comes late would still have cost the round. So the refusal saves the work in any case, and a restart on the same version takes it up.

**A limit must not reward silence.** A push with no proof or an older one names nothing, and so passed every policy. It now counts as the name `unseen`. That needs no second switch, and the refusal prints the pattern to add.

**Other processes** were asked at the first two steps and at the save, so a later hook was lost if the group ended first. All names are now under one key, which each step reads.
Code that a slow process added in the last step still missed the save. Waiting for it would hold up each save of a script whose processes do not step together.
But no process can step before all have given their gradients. So each now tells its names from a hook on one parameter's gradient, and nobody waits. Before the first step, the key is a hash of the first factor.

**A patch that comes and goes** between two steps is named because the verifier also looks as PEFT's wrapper begins a pass with gradients. A hook on a module would have covered every way of calling the model, but copies and pickles would take it along, and it would run inside checkpointed layers.
A look inside a compiled pass would break its graph. There, and past the wrapper, only the backward pass was seen, [until the passes themselves were recorded](bugs/patch-gone-before-the-backward-pass.md).
A whole look takes 47 to 58 ms at 32 layers, which would have been added to each of a step's passes. So a pass first hashes the identities of all attributes, in 16 ms, and looks only if that has changed.

**The cost.** A script with a hook needs one option. A wrong hook that a site allows is merged, where the probe caught most large ones. Unsloth, CUDA and real hub kernels were not run.
The probe's last state is in the history, at the release 0.7.0.
