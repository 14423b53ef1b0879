# Renewing the grid only where it pays

A count of a large tile stays until the residual is a margin past its edge. [The replay](code/grid/renewing.py) sets that beside keeping the whole grid for some rounds.
On sixteen real short rounds, scaled to an 8B model, a site downloads 257 MB a round with the margin, 369 before folds, and 239 with a grid that is renewed in every fourth fold.
The last puts 57% more bytes on the clock, so the margin is the default.
