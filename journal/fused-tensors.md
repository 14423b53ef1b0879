# Layers that are stored as one tensor

Nomic BERT stores `Wqkv`, and transformers cuts it into `q_proj`, `k_proj` and `v_proj`. Such layers were skipped, so the model's attention could not be trained.
Jina's embeddings, DINOv2 with SwiGLU and Molmo are stored likewise.

| Option | Outcome |
|---|---|
| Cut the tensor for good at creation | Not built. Exports would have keys that only transformers loads. |
| Matrices as offsets into one tensor, as for experts | Not built. All three would have to be targets, and names, biases and the verifier all take one tensor to be one parameter. |
| Parts are tensors of the layout, and only a file's header joins them | Chosen. Runs of rows lie end to end, so no writer changes. Any part can be a target, an extra or fixed. |

The parts must stay neighbours in one file, so a pull does not move a fixed part to the file of unchanging tensors.
An earlier release would write the parts as tensors of their own, so such a layout states format 3, even if no part is trained.

A tensor is cut only if transformers' whole rule for it is one `Chunk` or `Split` of rows. Those that it also permutes or interleaves are still skipped, with a warning.

With two sites of ranks 4 and 2 on `q_proj` and `v_proj`, the export is off the mean of PEFT's merges by less than 1e-7 of the update.
