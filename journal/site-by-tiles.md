# A site's work, tile by tile

## The problem

A pull or an export worked on whole matrices within a fixed 1 GiB, which left one thread for a 70B model. A `Learner` with two 27B layers was ready 6.2 s after its last byte, where the goal is 3.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Memory | An eighth of what the process may use | A constant. A trainer and the page cache need the rest |
| When a tile begins | Once all of its matrix has arrived | As soon as it has arrived. That gains a part of one matrix at the end, but one slow request for heads would keep every later grid in memory |
| What a trainer sees | Whole matrices, whose tiles' grids are gathered | Tiles. That would change `fetch`'s callback, and quantizing needs the whole matrix |
| When its new values are computed | On demand | With each patch. That holds less, but a quantized site, which wants every value, would rebuild each grid twice |
| A group in the workspace | One file for each kind of piece | One for each matrix, or 55,000 for Qwen3-30B-A3B. Tensors that are not trained still have a file each, written once |
| A cut matrix that the file stores transposed | Gather its tiles, in a temporary file if need be, and write bands of rows | Writing each tile in place, which for a 27B embedding is 22 million writes of 128 bytes |
| `--lora` of a cut matrix | The same iteration, with each product spread over the tiles | Merging each tile's own truncation, which cannot promise 1% of the least error; or float32, in which the stopping rule cannot see a small rest |

## Figures

`code/site_operations.py`, on one real node and 8 cores of a Xeon. Other work kept the machine's load at 50 to 65 on 32 cores, so the site got
under half of those cores. Each is one run, and not in turns: seconds, CPU seconds, and peak GB.

| One layer of 70B | 0.6.0 | Now |
|---|---|---|
| First pull | 13.3, 9.6, 1.6 | 5.9, 8.4, 1.5 |
| Next pull, rank 16 | 7.9, 7.7, 1.3 | 3.1, 7.5, 1.7 |
| Export | 34.1, 19.8, 3.5 | 7.2, 13.1, 1.0 |
| `--lora 64` | 59.1, 55.8, 5.7 | 11.3, 43.6, 8.1 |
| Making a `Learner` | 7.9, 7.1 | 2.3, 4.0 |
| Its first load | 13.4, 10.0 | 11.0, 22.5 |
| Saving its model | 6.2, 5.5 | 2.9, 4.4 |

| SmolLM2-135M | 0.6.0 | Now |
|---|---|---|
| First pull | 3.5, 3.2, 0.2 | 2.1, 2.5, 0.3 |
| Next pull, rank 16 | 3.5, 3.7, 0.1 | 4.4, 3.6, 0.3 |
| Export | 4.5, 4.6, 0.2 | 3.8, 3.4, 0.3 |
| `--lora 64` | 18.9, 20.6, 0.2 | 5.2, 13.5, 0.3 |

`--lora` takes more memory because this machine has 125 GB; with a limit of 16 GB its tiles wait in a file, and it takes 3.5 GB and 59 CPU s. `check` and `wait` take under a second at both sizes, nearly all of it imports.
The first load's CPU time is mostly the hashing of the weights by `train/model/watch.py`, which is made for a GPU.

## How a trainer's wait grows with the layers

A 27B layer is about 10 MB a version, or 0.84 s at 100 Mbit/s. So 8 cores keep up, and the wait does not grow, while a layer costs under 6.7 CPU s.
With `python -m benchmarks.pull --model 27b --age 100 --cores 8 --mbit 100`:

| Site | Layers | CPU s a layer | Ready after the last byte |
|---|---|---|---|
| `fetch` into arrays | 3 | 2.5 to 2.7 | 0.9 to 1.6 s |
| A `Learner` on the CPU, hashing with BLAKE3 | 2 | 3.6 to 4.9, over twelve versions | 0.9 to 5.2 s |
| The same | 8 | 4.1 | 3.6 to 6.2 s |
| The same, with the hash that suits a GPU | 3 | 5.6 to 6.6 | 3.4 to 4.0 s |

The cost is linear, and below the limit. The waits are not those of 8 cores: the site got 2 to 3, and in the runs of three layers its cores idled for 1 to 4% of the time.
It held the interpreter's lock for about 0.2 s a layer. All 62 layers were not run. They add a limit that slices hide: each version reads 77 GB of originals and cells,
which needs the page cache or a disk of 1.5 GB/s.

## Wrong guesses

- We expected an export to be bound by its products. Once those were spread, the thread that receives had 35% of the samples, two fifths of that in copying into fresh pages.
  Joining the pieces on the workers, with residuals unpacked by strips, took a 27B layer from 6.9 s to 4.9 and 5.6, and its system time from 4.0 s to 2.2. One thread still receives and hashes everything.
- `--lora` of small matrices stayed near one core with twelve threads. numpy's QR holds the interpreter's lock, for 7 s of that export. Cholesky QR does not, and gives the same error to nine digits.
- `tile @ right` takes 8.0 ns a weight, and the transposed product 5.5. With the QR, that took 4096 x 4096 from 726 ms to 531.
- `Unfolded` listed the workspace's folder for every matrix, and would have hashed a group's piece for each member. It now looks names up, and each thread keeps its last group.
