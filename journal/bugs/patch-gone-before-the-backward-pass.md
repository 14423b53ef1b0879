# A patch that was gone before the backward pass went unnamed

**Found by:** a model-run test of [naming](../naming-own-code.md).

**How it showed:** A script patched a layer for its forward pass alone. If the model was compiled, or was called past PEFT's wrapper, the proof named nothing, and an adapter that does not fit the merged model was accepted.

**Cause:** Each earlier fix added one more moment to look at: the step, the registration of a hook, PEFT's wrapper, the backward pass. Nobody recorded *whether a pass of this model is under way*.
Without that fact only a place that a pass meets once could look, and no such place lies on every way into a model.

**Fix:** Each thread now records the models that it is in a pass of. So every way in can ask, and only the outermost looks: PEFT's wrappers, any `PreTrainedModel`, any of its checkpointable layers, and each adapted layer.
Their code does not run in a compiled graph. There it marks the graph while that is traced, and a marked graph looks each time that it has run. The look is around the graph and not in it, so nothing breaks the graph, and `fullgraph` and a replay are as they were.

A second case showed only once that worked. If the patch is put on and taken off inside the compiled function, the compiler keeps both writes to itself, and the model in memory never has the patch.
So the graph also keeps the names of the places that were written when its pass began, and gives them at each run.

| Option | Outcome |
|---|---|
| Look while a graph is traced | Not built. The graph is cached, and the next round's model runs it without a trace. |
| An operator of our own in the graph | Not built. A CUDA graph would not replay its Python, and an export would take it along. |
| Wrap `Module.__call__` | Not built. It is on the path of every module in the process, and the compiler goes by its identity. |
| Look when an adapted layer is called for the second time since the last look | Not built. It misses a second pass through other layers, as of CLIP's two towers. |
| Have Python tell of each write to a table | Only from 3.12, and not in the stable ABI. It also would not say whether a pass came between two writes. |

**Test:** `tests/verify/test_passes.py` has 13 ways to call a model, and counts their looks.

**Cost:** A pass takes one look, and a checkpointed one a second as it is recomputed. A script that calls the layers itself, or the bare body's `forward`, takes one for each layer, since it can patch between any two.
The mark uses the compiler's private tracer. If that changes, the run goes on with the look in the backward pass, and the test fails.
What a script computes between its own calls of the model's parts is no code on the model, and has no name, like its loss.

**A false alarm that followed:** For `output_hidden_states`, transformers 4 patches each layer during the pass. In a compiled function with two passes, the second took those writes for the script's, and named `LlamaDecoderLayer.forward`.
The writes are now noted as each pass ends, and only later ones are named (`tests/verify/test_older_libraries.py`).
