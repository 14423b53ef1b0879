# An adapter for the original base

## The problem

A server holds one base and many adapters. Ours needed a base of its own, since the residual is folded into it. The export should be
within 1% of the best error of its rank in every matrix, for 224 matrices of 4096 x 4096.

## Options

Excess error at rank 64, on 1024 x 1024 matrices of known spectrum. Times are for one 4096 x 4096 matrix on one core.

| Option | Flat | 1/i | 64 ones, then 0.5 | 64 ones, then 84 of 0.85 | CPU s |
|---|---|---|---|---|---|
| Full SVD | 0 | 0 | 0 | 0 | 48 |
| Eigenvectors of the Gram matrix | | | | | 19 |
| Randomized, 8 spare directions, one power step, as the head has | 0 | 2.7% | 3.3% | 5.4% | |
| The same with four steps | 0 | 0.14% | 0.006% | 2.3% | |
| **Half as many spare as the rank, and steps until one gains under 0.1% of the squared error** | 0 | 0.002% | 0.001% | 0.05% | 1.8 |

A flat spectrum was expected to be the hard case. It is the easiest, since any subspace does as well. The hard one is a shelf a little
wider than the search. The stopping rule is no proof. On the 210 matrices of a real federation, loaded with PEFT, the worst excess over a
full SVD was 0.005% at ranks 4 to 256, and the printed figure agreed to 12 digits.

Not built: the head alone, which ignores the residual and stops at `max_rank`; a rank for each matrix, which not every server reads.

## Smaller choices

- The figure is measured from the stored factors, entry by entry, so it includes a narrow dtype's rounding.
- Factors go straight to their place in the file. Held in memory they would take 1.9 GB at rank 256.
- The layout records a folder's name and not its path, since every site gets it. The adapter's config names only a base from the hub:
  PEFT would look a bare folder name up there.
- No extras are refused. Creating a model already refuses those that PEFT cannot save and load.

## At a site

A site could take the whole model and no adapter, since the export read the float64 residual, which only an admin may.

| Option | Verdict |
|---|---|
| Let sites read the residual | It shows each round's mean far more finely than a pull does, which helps a site to work out another's update |
| A pull at rank 0, less the original weights | It adds a second rounding, and needs the whole model on disk twice |
| **The heads and the grids, through the admin's own writer** | Nothing new leaves the cluster. Only a shard with a dense base needs its original |

The cost is the grid's noise. Eight rounds of rank 16 with a falling spectrum changed four bfloat16 matrices of width 2048 by 1.8e-4 RMS,
which is about one and a half units in the last place, and so a hard case. The true error is against the float64 export.

| Rank | The admin's true error | The site's true error | The figure that the site is shown |
|---|---|---|---|
| 16 | 60.3% | 60.8% | 71.4% |
| 64 | 32.9% | 36.4% | 55.0% |
| 128, the whole change | 0 | 21.9% | 45.0% |

A low rank filters most of the noise out. The site cannot tell noise from change, so its figure errs on the high side. The CPU times were alike at ranks 16 and 64.
On a tiny Llama loaded with PEFT, the two adapters differed by 1.0% of the change in bfloat16, and by 3e-7 in float32.

So a site is refused where the noise could be over 1% of the change. Its weights are within a unit in the last place, in norm, and all of that counts. The heads' norms stand for the change.
Where the rank cuts between nearly equal singular values, a little noise can still choose other directions than the admin's, which are about as good.

The first bound let a rank of r keep only sqrt(r/rows) + sqrt(r/columns) of the noise, which [a few large rows disproved](bugs/large-rows-pass-the-bound-on-rounding.md). It gave this on a tiny Llama after two rounds:

| The site's dtype | Rank | The bound | The distance from the admin's adapter |
|---|---|---|---|
| bfloat16 | 4 | 2.0%, refused | 1.4% |
| bfloat16 | 16 | 3.9%, refused | 1.0% |
| float16 | 4 and 16 | under 1% | 0.14% and 0.12% |
| float32 | 4 and 16 | under 1% | 2e-7 and 1e-7 |
