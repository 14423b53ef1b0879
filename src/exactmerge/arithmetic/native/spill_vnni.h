/* A spill's product with AVX-512 VNNI. Its sums are exact, so they have the bytes of the float32 product.

   An item of its panels holds four components: int8 on the left, and 128 more than that on the right. The left's last
   item is the int32 that takes that 128 off again. */

__attribute__((target("avx512f,avx512vnni"))) static void add_spill_vnni(const Spill *spill, Size row, Size first,
                                                                         float lines[][STRIP]) {
    const Size depth = spill->factors.capacity;
    const int32_t *left = (const int32_t *)spill->factors.left + row * depth;
    const __m512 step = _mm512_set1_ps(spill->step);
    for (Size column = 0; column < least(STRIP, spill->factors.columns - first); column += PANEL_COLUMNS) {
        const int32_t *right = (const int32_t *)spill->factors.right + (first + column) * depth;
        __m512i sums[PANEL_ROWS][2];
#pragma GCC unroll 8
        for (int i = 0; i < PANEL_ROWS; i++) sums[i][0] = sums[i][1] = _mm512_set1_epi32(left[(depth - 1) * PANEL_ROWS + i]);
        for (Size k = 0; k < depth - 1; k++) {
            const __m512i low = _mm512_loadu_si512(right + k * PANEL_COLUMNS);
            const __m512i high = _mm512_loadu_si512(right + k * PANEL_COLUMNS + 16);
#pragma GCC unroll 8
            for (int i = 0; i < PANEL_ROWS; i++) { /* in assembly, like `accumulate` */
                const __m512i counts = _mm512_set1_epi32(left[k * PANEL_ROWS + i]);
                __asm__("vpdpbusd %2, %1, %0" : "+v"(sums[i][0]) : "v"(low), "v"(counts));
                __asm__("vpdpbusd %2, %1, %0" : "+v"(sums[i][1]) : "v"(high), "v"(counts));
            }
        }
#pragma GCC unroll 16
        for (int i = 0; i < 2 * PANEL_ROWS; i++) {
            float *line = lines[i / 2] + column + i % 2 * 16;
            _mm512_storeu_ps(line, _mm512_fmadd_ps(_mm512_cvtepi32_ps(sums[i / 2][i % 2]), step, _mm512_loadu_ps(line)));
        }
    }
}
