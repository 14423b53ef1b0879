/* The products of integers.h with AMX, whose registers are tiles of 16 rows by 64 bytes. They are never halved.

   A step is 64 components of one multiplier. It takes the same runs as the other kernels, and fills up the last step of
   each multiplier with zeros. So it adds the same integers to the total in the same order. */

#if defined(__linux__) && (__clang_major__ >= 12 || __GNUC__ >= 11)
#include <cpuid.h>
#include <sys/syscall.h>
#include <unistd.h>

#define AMX __attribute__((target("avx2,fma,avx512f,amx-tile,amx-int8")))
/* GCC does not know that a tile's load or store touches memory. */
#define FENCE() __asm__ volatile("" ::: "memory")

enum {
    STEP_RUNS = 4,
    STEP_COMPONENTS = STEP_RUNS * SHORT_RUN,
    TILE_BYTES = HALF_SIDE * STEP_COMPONENTS,
    STEP_BYTES = 2 * TILE_BYTES, /* of a panel */
    MOST_MULTIPLIERS = 15,       /* They are powers of two in int16. */
    AMX_PANELS = 8,              /* on the right, which stay in the second-level cache */
    /* From Linux 5.16's asm/prctl.h, which older systems lack. */
    GET_SUPPORTED_STATES = 0x1021,
    REQUEST_STATE = 0x1023,
    TILE_STATE = 18,
};

static bool has_amx(void) {
    unsigned int eax, ebx, ecx, edx;
    uint64_t states = 0;
    if (!__get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) || (edx >> 24 & 3) != 3) return false; /* tiles and int8 */
    return syscall(SYS_arch_prctl, GET_SUPPORTED_STATES, &states) == 0 && states >> TILE_STATE & 1;
}

/* This enlarges the process's signal frames, so only one that multiplies asks. Linux refuses if a thread has a signal
   stack that is too small for them. */
static bool may_use_amx(void) { return syscall(SYS_arch_prctl, REQUEST_STATE, TILE_STATE) == 0; }

/* The runs of one multiplier. */
typedef struct {
    Size first_run, runs, steps;
    int shift;
} Power;

typedef struct {
    Power powers[MOST_MULTIPLIERS];
    int count;
    Size steps; /* of them all */
} Steps;

static Steps steps_of(Runs runs) {
    Steps found = {0};
    for (Size first = 0, end = 0; first < 2 * runs.chains; first = end) {
        while (end < 2 * runs.chains && runs.multipliers[end] == runs.multipliers[first]) end++;
        const Size steps = padded(end - first, STEP_RUNS) / STEP_RUNS;
        found.powers[found.count++] = (Power){first, end - first, steps, __builtin_ctz(runs.multipliers[first])};
        found.steps += steps;
    }
    return found;
}

AMX INLINE void transpose_words(__m512i *lines) {
    __m512i turned[16];
    for (int i = 0; i < 16; i += 2) {
        turned[i] = _mm512_unpacklo_epi32(lines[i], lines[i + 1]);
        turned[i + 1] = _mm512_unpackhi_epi32(lines[i], lines[i + 1]);
    }
    for (int i = 0; i < 16; i += 4)
        for (int j = 0; j < 2; j++) {
            lines[i + 2 * j] = _mm512_unpacklo_epi64(turned[i + j], turned[i + j + 2]);
            lines[i + 2 * j + 1] = _mm512_unpackhi_epi64(turned[i + j], turned[i + j + 2]);
        }
    for (int i = 0; i < 16; i += 8)
        for (int j = 0; j < 4; j++) {
            turned[i + j] = _mm512_shuffle_i32x4(lines[i + j], lines[i + j + 4], 0x88);
            turned[i + j + 4] = _mm512_shuffle_i32x4(lines[i + j], lines[i + j + 4], 0xdd);
        }
    for (int j = 0; j < 8; j++) {
        lines[j] = _mm512_shuffle_i32x4(turned[j], turned[j + 8], 0x88);
        lines[j + 8] = _mm512_shuffle_i32x4(turned[j], turned[j + 8], 0xdd);
    }
}

/* Two tiles for each panel. A row of a tile is a word at 16 columns on the right, and a row's 16 words on the left. */
AMX static void pack_step(const Side *side, const int8_t *const *components, Size panel_bytes, int8_t *out) {
    for (Size at = 0; at < side->count; at += SIDE, out += panel_bytes) {
        Words words[2];
        for (int half = 0; half < 2; half++)
            interleave(components + half * STEP_COMPONENTS / 2, side->first + at, side->count - at, words[half]);
        for (int tile = 0; tile < 2; tile++) {
            __m512i lines[16];
            for (int word = 0; word < 16; word++) lines[word] = ((const __m512i *)words)[2 * word + tile];
            if (side->is_left) transpose_words(lines);
            for (int line = 0; line < 16; line++) ((__m512i *)(out + tile * TILE_BYTES))[line] = lines[line];
        }
    }
}

/* (panels, steps, 2 tiles) */
static void pack_tiles(const Product *job, const Steps *steps, const Side *side, int8_t *out) {
    for (const Power *power = steps->powers; power < steps->powers + steps->count; power++)
        for (Size step = 0; step < power->steps; step++, out += STEP_BYTES) {
            const int32_t *order = job->order + (power->first_run + step * STEP_RUNS) * SHORT_RUN;
            const Size count = (power->runs - step * STEP_RUNS) * SHORT_RUN;
            const int8_t *components[STEP_COMPONENTS];
            for (int i = 0; i < STEP_COMPONENTS; i++) /* The stack's row 0 is zeros. */
                components[i] = side->rows.values + (i < count ? order[i] : 0) * side->rows.length;
            pack_step(side, components, steps->steps * STEP_BYTES, out);
        }
    FENCE();
}

/* Where two panels meet. */
typedef struct {
    const int8_t *left, *right;
    Size rows, columns; /* that the total has from here on */
    double *total;
    uintptr_t ahead; /* this meeting's share of the next left panel */
} Meeting;

/* One part for each multiplier. Meanwhile it fetches the total's rows, and the next left panel. */
AMX INLINE void multiply_tiles(const Product *job, const Steps *steps, Meeting at, Sums *parts) {
    Size done = 0;
    for (int part = 0; part < steps->count; part++) {
        _tile_zero(0);
        _tile_zero(1);
        _tile_zero(2);
        _tile_zero(3);
        for (const Size end = done + steps->powers[part].steps; done < end; done++) {
            const int8_t *left = at.left + done * STEP_BYTES, *right = at.right + done * STEP_BYTES;
            _tile_loadd(4, left, 64);
            _tile_stream_loadd(6, right, 64);
            _tile_dpbssd(0, 4, 6);
            _tile_stream_loadd(7, right + TILE_BYTES, 64);
            _tile_dpbssd(1, 4, 7);
            _tile_loadd(5, left + TILE_BYTES, 64);
            _tile_dpbssd(2, 5, 6);
            _tile_dpbssd(3, 5, 7);
            const uintptr_t row = (uintptr_t)at.total + done * job->stride * sizeof(double);
            for (int i = 0; done < SIDE && i < SIDE * 8; i += 64) __builtin_prefetch((const void *)(row + i), 1, 2);
            for (int i = 0; i < STEP_BYTES / AMX_PANELS; i += 64, at.ahead += 64)
                __builtin_prefetch((const void *)at.ahead, 0, 2);
        }
        _tile_stored(0, &parts[part][0][0], 4 * SIDE);
        _tile_stored(1, &parts[part][0][HALF_SIDE], 4 * SIDE);
        _tile_stored(2, &parts[part][HALF_SIDE][0], 4 * SIDE);
        _tile_stored(3, &parts[part][HALF_SIDE][HALF_SIDE], 4 * SIDE);
    }
    FENCE();
}

AMX INLINE void add_parts(const Product *job, const Steps *steps, Meeting at, Sums *parts) {
    const __m512d scale = _mm512_set1_pd(job->scale);
    const uint32_t inside = at.columns < SIDE ? (1u << at.columns) - 1 : ~0u;
    for (Size row = 0; row < least(SIDE, at.rows); row += 4) {
        __m512i sums[8] = {0};
        for (int part = 0; part < steps->count; part++) {
            const __m512i *own = (const __m512i *)((const char *)parts[part] + row * sizeof parts[0][0]);
            const __m512i shift = _mm512_set1_epi32(steps->powers[part].shift);
            for (int i = 0; i < 8; i++) sums[i] = _mm512_add_epi32(sums[i], _mm512_sllv_epi32(own[i], shift));
        }
        for (int i = 0; i < 16 && row + i / 4 < at.rows; i++) {
            const __mmask8 mask = inside >> i % 4 * 8;
            if (!mask) continue;
            double *out = at.total + (row + i / 4) * job->stride + i % 4 * 8;
            const __m512d before = _mm512_maskz_loadu_pd(job->keep ? mask : 0, out);
            const __m512d product = _mm512_cvtepi32_pd(((const __m256i *)sums)[i]);
            _mm512_mask_storeu_pd(out, mask, _mm512_fmadd_pd(product, scale, before));
        }
    }
    FENCE();
}

/* The left side is packed once, and the right a block at a time. Returns false if there is no memory for that. */
AMX static bool multiply_with_amx(const Product *job, Side left, Side right) {
    const Steps steps = steps_of(job->runs);
    const Size panel_bytes = steps.steps * STEP_BYTES, block = least(AMX_PANELS * SIDE, padded(right.count, SIDE));
    int8_t *rights = aligned_alloc(64, (block + padded(left.count, SIDE)) / SIDE * panel_bytes);
    if (!rights) return false;
    int8_t *lefts = rights + block / SIDE * panel_bytes;
    static const struct {
        uint8_t palette, unused[15];
        uint16_t row_bytes[16];
        uint8_t rows[16];
    } ALIGNED shapes = {1, {0}, {64, 64, 64, 64, 64, 64, 64, 64}, {16, 16, 16, 16, 16, 16, 16, 16}};
    _tile_loadconfig(&shapes);
    pack_tiles(job, &steps, &left, lefts);
    for (Size column = 0; column < right.count; column += block) {
        Side some = right;
        some.first += column;
        some.count = least(block, right.count - column);
        pack_tiles(job, &steps, &some, rights);
        for (Size row = 0; row < left.count; row += SIDE)
            for (Size panel = 0; panel * SIDE < some.count; panel++) {
                Meeting at = {lefts + row / SIDE * panel_bytes, rights + panel * panel_bytes, left.count - row,
                              some.count - panel * SIDE, job->total + row * job->stride + column + panel * SIDE};
                at.ahead = (uintptr_t)at.left + panel_bytes + panel * panel_bytes / AMX_PANELS;
                Sums parts[MOST_MULTIPLIERS];
                multiply_tiles(job, &steps, at, parts);
                add_parts(job, &steps, at, parts);
            }
    }
    _tile_release();
    free(rights);
    return true;
}
#else
#define has_amx() false
#define may_use_amx() false
#define multiply_with_amx multiply_integers
#endif
