/* The product of two panels of integers.h, with AVX-512 VNNI, which multiplies sixteen words at once. */

#define VNNI __attribute__((target("avx2,fma,avx512f,avx512vnni")))

/* In assembly, since GCC 12 copies the sums around the intrinsic. */
#define ADD_PRODUCTS(sum, unsigned_side, signed_side) \
    __asm__("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(unsigned_side), "v"(signed_side))

VNNI static void multiply_vnni(const int32_t *left, const int32_t *right, const Classes *classes, Products out) {
    memset(out, 0, sizeof(Products));
    for (Size class = 0, word = 0; class < classes->count; class++) {
        __m512i sums[PANEL_ROWS][2];
#pragma GCC unroll 8
        for (int i = 0; i < PANEL_ROWS; i++) sums[i][0] = sums[i][1] = _mm512_set1_epi32(left[i]);
        left += PANEL_ROWS;
        const Size end = classes->ends[class];
        do {
            const __m512i low = _mm512_loadu_si512(right), high = _mm512_loadu_si512(right + 16);
#pragma GCC unroll 8
            for (int i = 0; i < PANEL_ROWS; i++) {
                const __m512i factor = _mm512_set1_epi32(left[i]);
                ADD_PRODUCTS(sums[i][0], low, factor);
                ADD_PRODUCTS(sums[i][1], high, factor);
            }
            left += PANEL_ROWS;
            right += PANEL_COLUMNS;
        } while (++word < end);
        const __m512 size = _mm512_set1_ps(classes->sizes[class]);
#pragma GCC unroll 16
        for (int at = 0; at < 2 * PANEL_ROWS; at++) {
            float *place = &out[at / 2][at % 2 * 16];
            _mm512_store_ps(place, _mm512_fmadd_ps(_mm512_cvtepi32_ps(sums[at / 2][at % 2]), size, _mm512_load_ps(place)));
        }
    }
}
