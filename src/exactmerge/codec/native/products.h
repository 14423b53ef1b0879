/* The sums of products in an upload's code, for vectors of WIDTH floats. components.h includes it once for each width.

   Compilers make poor code of a vector that is wider than the processor's. Every width adds in the same order. */

typedef float OWN(Floats) __attribute__((vector_size(4 * WIDTH), aligned(4), may_alias));
#define AT(address) (*(OWN(Floats) *)(address))
#define RIGHTS (WIDTH == 16 ? 4 : 2) /* As many as leave the sums in registers. */

/* For 4 rows on each side, their products summed in 16 lanes. */
INLINE void OWN(block_of_dots)(const float *left, const float *right, size_t run, float (*lanes)[4][16]) {
    for (int first = 0; first < 4; first += RIGHTS)
        for (int lane = 0; lane < 16; lane += WIDTH) {
            OWN(Floats) sums[4 * RIGHTS] = {0};
            for (size_t at = lane; at < run; at += 16)
#pragma GCC unroll 16
                for (int pair = 0; pair < 4 * RIGHTS; pair++)
                    sums[pair] += AT(left + pair / RIGHTS * GRAM_STRIDE + at) *
                                  AT(right + (first + pair % RIGHTS) * GRAM_STRIDE + at);
#pragma GCC unroll 16
            for (int pair = 0; pair < 4 * RIGHTS; pair++)
                AT(&lanes[pair / RIGHTS][first + pair % RIGHTS][lane]) = sums[pair];
        }
}

/* The weighted sum of tiles that lie end to end, rounded up to an even count. Even and odd ones are summed apart, so
   that an addition need not wait for the last. */
INLINE void OWN(weigh_tiles)(const float *weights, const float *tiles, uint32_t count, float *out) {
    for (int first = 0; first < TILE; first += 4 * WIDTH) {
        OWN(Floats) sums[8];
#pragma GCC unroll 8
        for (int part = 0; part < 8; part++) sums[part] = (OWN(Floats)){0};
        const float *pair = tiles + first;
        for (uint32_t from = 0; from < count; from += 2, pair += 2 * TILE)
#pragma GCC unroll 8
            for (int part = 0; part < 8; part++)
                sums[part] += weights[from + part / 4] * AT(pair + part / 4 * TILE + part % 4 * WIDTH);
#pragma GCC unroll 4
        for (int part = 0; part < 4; part++) AT(out + first + part * WIDTH) = sums[part] + sums[part + 4];
    }
}

#undef AT
#undef RIGHTS
#undef WIDTH
#undef OWN
