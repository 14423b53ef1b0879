/* Exact products of int8 components, from -127 to 127. integers.py says how they are grouped.

   Strassen's method halves the rows, the columns and every run of components, and then needs 7 products in place of 8.
   All sums wrap around in int32, and the caller has made sure that the result fits. */

#include <immintrin.h>
#include <stdbool.h>

#define AVX2 __attribute__((target("avx2,fma")))
#define LOAD(from) _mm256_loadu_si256((const __m256i *)(from))
#define STORE(to, words) _mm256_storeu_si256((__m256i *)(to), words)
#define ALIGNED __attribute__((aligned(64)))

enum {
    SIDE = 32, /* rows or columns in a panel */
    HALF_SIDE = SIDE / 2,
    CHAIN_WORDS = 8, /* A word is four components at one row or column. */
    CHAIN_VALUES = 4 * CHAIN_WORDS * SIDE,
    SHORT_RUN = 16, /* components of a run, or of each of its halves. Two runs make a chain. */
    BLOCK_PANELS = 4,
};

typedef struct {
    const int8_t *values;
    Size length;
} Rows;

typedef int8_t Words[CHAIN_VALUES] ALIGNED; /* (CHAIN_WORDS, SIDE, 4) */

typedef struct {
    Words words;           /* The processor takes one side unsigned, so those on the right have gained 128. */
    int32_t offsets[SIDE]; /* what takes that off again, and whatever else a kernel adds to a whole row or column */
    union {
        struct {                          /* for the AVX2 kernel */
            const int8_t *excess;         /* what each value has beyond 127 in size. It is NULL if none has any. */
            int32_t squares[2], peaks[2]; /* of each half of the panel */
        };
        uint64_t pair_peaks[2][4]; /* for VNNI, by run and band: a byte for each component of the paired words */
    };
} Chain;

typedef uint32_t Sums[SIDE][SIDE] ALIGNED;

typedef struct {
    const int16_t *multipliers; /* of each run */
    Size chains;
} Runs;

typedef struct Product Product;
typedef struct Block Block;

typedef struct {
    int run_bit; /* Of a component's place in a chain, this bit says which of the two runs it is from. */
    void (*describe)(Chain *chain, const int16_t *multipliers, bool is_left);
    void (*add_block)(const Product *job, const Block *block); /* to the total */
} Kernel;

typedef struct {
    Rows rows;
    Size first, count; /* of the positions to multiply */
    bool is_left;
    Chain *chains;        /* (blocks, products, BLOCK_PANELS, chains) */
    int8_t *spare_excess; /* with room for every chain. Little of it is ever touched. */
} Side;

struct Product {
    const Kernel *kernel;
    const int32_t *order; /* the components, run by run */
    Runs runs;
    int halved; /* 1 for Strassen's method, and else 0 */
    double scale, *total;
    Size stride; /* of the total's rows */
    int keep;    /* whether the product is added to the total, or stored there */
};

/* Quarters are numbered by their half of the rows or columns, and then by their half of the components. */
typedef struct {
    int8_t first, sign, second;
} Operand;

static const Operand OPERANDS[2][7] = {
    {{0, 1, 3}, {0, 0, 0}, {2, -1, 3}, {1, -1, 0}, {3, 0, 3}, {0, 1, 2}, {1, 1, 3}}, /* on the right */
    {{0, 1, 3}, {2, 1, 3}, {0, 0, 0}, {3, 0, 3}, {0, 1, 1}, {2, -1, 0}, {1, -1, 3}},
};

INLINE Size products_of(const Product *job) { return job->halved ? 7 : 1; }

INLINE Size block_chains(const Product *job) { return products_of(job) * BLOCK_PANELS * job->runs.chains; }

/* A panel's values, of which only `count` are there. The others are zero. */
AVX2 INLINE __m256i load_panel(const int8_t *row, Size first, Size count) {
    if (count >= SIDE) return LOAD(row + first);
    int8_t values[SIDE] = {0};
    if (count > 0) memcpy(values, row + first, count);
    return LOAD(values);
}

/* From one panel of 32 components. */
AVX2 static void interleave(const int8_t *const *rows, Size first, Size count, Words out) {
    const __m256i across_halves = _mm256_setr_epi32(0, 2, 4, 6, 1, 3, 5, 7);
    for (int word = 0; word < CHAIN_WORDS; word++) {
        __m256i values[4];
        for (int i = 0; i < 4; i++) {
            /* The processor cannot follow so many rows by itself. */
            __builtin_prefetch((const void *)((uintptr_t)rows[4 * word + i] + first + 4 * SIDE), 0, 2);
            values[i] = _mm256_permutevar8x32_epi32(load_panel(rows[4 * word + i], first, count), across_halves);
        }
        const __m256i early[2] = {_mm256_unpacklo_epi8(values[0], values[1]), _mm256_unpacklo_epi8(values[2], values[3])};
        const __m256i late[2] = {_mm256_unpackhi_epi8(values[0], values[1]), _mm256_unpackhi_epi8(values[2], values[3])};
        int8_t *to = out + 4 * SIDE * word;
        STORE(to, _mm256_unpacklo_epi16(early[0], early[1]));
        STORE(to + 32, _mm256_unpackhi_epi16(early[0], early[1]));
        STORE(to + 64, _mm256_unpacklo_epi16(late[0], late[1]));
        STORE(to + 96, _mm256_unpackhi_epi16(late[0], late[1]));
    }
}

/* Returns whether every sum is clear of the ends of int8. */
AVX2 INLINE bool combine_bytes(const int8_t *x, const int sign, const int8_t *y, int8_t *restrict out) {
    __m256i peaks = {0};
#pragma GCC unroll 4
    for (int i = 0; i < CHAIN_VALUES; i += 32) {
        const __m256i sum = sign > 0 ? _mm256_adds_epi8(LOAD(x + i), LOAD(y + i)) : _mm256_subs_epi8(LOAD(x + i), LOAD(y + i));
        peaks = _mm256_max_epu8(peaks, _mm256_abs_epi8(sum));
        STORE(out + i, sum);
    }
    return !_mm256_movemask_epi8(_mm256_add_epi8(peaks, _mm256_set1_epi8(1)));
}

AVX2 static void combine(Words *quarters, Operand operand, Side *side, Chain *restrict out) {
    const int8_t *x = quarters[operand.first], *y = quarters[operand.second];
    out->excess = NULL;
    if (operand.sign == 0) {
        memcpy(out->words, x, CHAIN_VALUES);
        return;
    }
    if (operand.sign > 0 && combine_bytes(x, 1, y, out->words)) return;
    if (operand.sign < 0 && combine_bytes(x, -1, y, out->words)) return;
    int8_t *restrict excess = side->spare_excess;
    for (int i = 0; i < CHAIN_VALUES; i++) {
        out->words[i] += out->words[i] == INT8_MIN;
        excess[i] = x[i] + operand.sign * y[i] - out->words[i];
    }
    out->excess = excess;
    side->spare_excess += CHAIN_VALUES;
}

/* The component in each place of a chain, from one half of its two runs. */
static void find_components(const Product *job, const Rows *rows, Size chain, int half, const int8_t **found) {
    const int bit = job->kernel->run_bit;
    for (int place = 0; place < 2 * SHORT_RUN; place++) {
        const Size run = 2 * chain + (place >> bit & 1);
        const int within_run = (place >> (bit + 1) << bit) | (place & ((1 << bit) - 1));
        const Size component = job->order[((run << job->halved) + half) * SHORT_RUN + within_run];
        found[place] = rows->values + component * rows->length;
    }
}

AVX2 static void pack_chain(const Product *job, Side *side, Size chain) {
    const Size step = SIDE << job->halved, chains = job->runs.chains;
    const int8_t *components[2][2 * SHORT_RUN];
    for (int half = 0; half <= job->halved; half++) find_components(job, &side->rows, chain, half, components[half]);
    for (Size panel = 0; panel * step < side->count; panel++) {
        Words quarters[4];
        for (int quarter = 0; quarter < 1 << 2 * job->halved; quarter++) {
            const Size at = panel * step + quarter / 2 * SIDE;
            interleave(components[quarter % 2], side->first + at, side->count - at, quarters[quarter]);
        }
        Chain *out = side->chains + panel / BLOCK_PANELS * block_chains(job) + panel % BLOCK_PANELS * chains + chain;
        for (Size product = 0; product < products_of(job); product++, out += BLOCK_PANELS * chains) {
            combine(quarters, job->halved ? OPERANDS[side->is_left][product] : (Operand){0}, side, out);
            job->kernel->describe(out, job->runs.multipliers + 2 * chain, side->is_left);
        }
    }
}

static void pack_side(const Product *job, Side side) {
    for (Size chain = 0; chain < job->runs.chains; chain++) pack_chain(job, &side, chain);
}

struct Block {
    const Chain *left, *right;
    Size rows, columns;
    Sums *parts; /* (BLOCK_PANELS, BLOCK_PANELS, 4 quarters or 1). For AVX2, and zero between blocks. */
    double *total;
};

/* The left side is packed once, and the right a block at a time. Returns false if there is no memory for that. */
AVX2 static bool multiply_integers(const Product *job, Side left, Side right) {
    const Size side = BLOCK_PANELS * SIDE << job->halved, chains = block_chains(job);
    const Size left_chains = padded(left.count, side) / side * chains;
    const size_t part_bytes = BLOCK_PANELS * BLOCK_PANELS * sizeof(Sums) << 2 * job->halved;
    char *memory = aligned_alloc(64, part_bytes + (chains + left_chains) * (sizeof(Chain) + CHAIN_VALUES));
    if (!memory) return false;
    Sums *parts = memset(memory, 0, part_bytes);
    right.chains = (Chain *)(memory + part_bytes);
    left.chains = right.chains + chains;
    right.spare_excess = (int8_t *)(left.chains + left_chains);
    left.spare_excess = right.spare_excess + chains * CHAIN_VALUES;
    pack_side(job, left);
    for (Size column = 0; column < right.count; column += side) {
        Side some = right;
        some.first += column;
        some.count = least(side, right.count - column);
        pack_side(job, some);
        for (Size row = 0; row < left.count; row += side) {
            const Chain *own = left.chains + row / side * chains;
            double *total = job->total + row * job->stride + column;
            const Block block = {own, right.chains, least(side, left.count - row), some.count, parts, total};
            job->kernel->add_block(job, &block);
        }
    }
    free(memory);
    return true;
}
