# A square Conv1D in a list was merged transposed

**Found by:** A model-run test of the clients, after [the first fix](own-code-merged-transposed.md).

**How it showed:** A model's own code built a square Conv1D in `nn.Sequential`, in `nn.ModuleList` or with an annotation. The push
was accepted, and the export was off by 1.2 times the whole training.

**Cause:** The code was searched for `name = Conv1D(` alone. A layer with no match took the kind of its neighbours, though the
code plainly made a Conv1D somewhere.

**Fix:** The code is parsed, and still never run. Attributes, keys and lists give their layers' kinds. Any other use of either
class, as in a factory or under an alias, may be any layer that has no name in the code, so such a layer is no target if its
neighbours are of the other kind. Imports, annotations and `isinstance` build nothing, and do not count: nearly every model has
them.

**Test:** `test_a_square_layer_is_not_taken_for_its_neighbours_kind_however_the_code_builds_it` in
`tests/checkpoints/test_unseen_training.py`.

**Cost:** In such a model, the config must state `fan_in_fan_out` for those layers to be trained.

**A wrong first try:** It took every call inside an assigned expression for a member of a list. `Conv1D(...).to(dtype)`, which had been right, and a layer in any
wrapper then counted nowhere. A model-run test of the change found that. Only the plain forms now explain a use, and all others count as unnamed.
A further test built the Conv1D in a helper, while another class gave its name to a Linear. Putting all named layers in doubt for that was a second wrong try: with
`fan_in_fan_out` stated, a plain square Linear was merged transposed, as the next test found. A third try doubted a name only if the code also gave it something that is not plainly a layer.
A test of that hid a Conv1D in an `OrderedDict` of pairs and in a `setattr` loop, and each was merged transposed. There is no end to such forms.

So every named layer is in doubt again once the other kind is built unnamed, or is its neighbour, and the statement never overrules the kind that the code names. Such a layer is no target,
which `model create` says (`test_beside_a_conv1d_that_the_code_hides_a_square_layer_with_a_linears_name_is_not_guessed`, and the three after it).
At first that missed a name that the code gives to both kinds, which one more test found.
