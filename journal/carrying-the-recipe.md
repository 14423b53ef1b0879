# A successor gets the recipe of the model that it replaces

## The problem

A model-run trial followed the manual's two lines for moving sites to a new base. The new model had default settings, and the running sites trained it at once.
`completions_only` was off, so they learnt the prompts, which at a clinic are patients' text. The model's `epsilon` and `hold` were gone too. Nothing said so.

## Options

| Option | Verdict |
|---|---|
| A take-over copies the old settings | It would overwrite what the admin chose for the new base, and change the model under its own pilot sites |
| Warn after the move | The sites are training by then |
| Refuse only what is laxer | Settings have no order, and a stricter `max_update` or cap gets running sites refused |
| `model create --like`, and refuse any difference until the admin accepts it | Chosen. The node compares in the transaction that moves the sites, guarded by both policies |

The comparison lists the fields that it leaves out, so a safeguard that is added later is compared without anyone remembering to.
It first took in every field but those of timing. That refused 36 existing tests, mostly for a minimum of sites that rose from 1 to the default.
A higher minimum only makes rounds wait, as a higher `close_at` does, so it now passes. So does `keep_uploads`, which a restore does not treat as a safeguard either.

`--like` does not copy `--targets` or `--task`. A layout records the layers that they chose and not the words, and another architecture has other names. Without `--targets` every linear layer is trained, so none is lost.
At first it left out `--extras` too. A classifier's successor was then created without a head, and the take-over passed. A layout does record the names of its extras, a head's among them, so they are now copied.
A checkpoint that lacks one is refused, which also asks for a forgotten `--task`.

## Targets that the model lacks

The same trial set `targets=q_proj,down_proj` on a model that was created without `down_proj`. Sites trained `q_proj`, and nobody was told.
A node now refuses such a setting on each of the four routes that take one. A setting can still miss, when it was stored earlier or comes with a site in a take-over.
`train` then uses the names that match, and reports `bad_setting`. Dropping the whole setting would have trained every layer.
A site's own `--targets` only warns, since PEFT too is content with one name that matches, and lists are shared between architectures.
