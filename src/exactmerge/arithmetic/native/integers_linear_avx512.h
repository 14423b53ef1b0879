/* The sums of integers_linear.h with AVX-512. Components that share their row of `drift` are taken together, so that
   row is read once for them all. Each of its entries still gains them in their order. */

#define AVX512 __attribute__((target("avx2,fma,avx512f,avx512bw")))

enum {
    LEFT_BUNCH = 16,     /* components that are read side by side */
    RIGHT_BUNCH = 3,     /* whose projections fit the registers */
    LINEAR_STRIP = 2048, /* positions whose probes or images stay in the second-level cache */
    LINEAR_STEP = 16,
};

typedef double Strip[LINEAR_STRIP / 8][PROBES][8] ALIGNED; /* in the order in which they are read */

/* Some components of one place, in one strip. */
typedef struct {
    Size count, numbers[LEFT_BUNCH];
    Size first, end;
    double *drift;
    Strip *probes; /* or their images */
} Bunch;

AVX512 INLINE __m512d eight_at(const int8_t *values) {
    return _mm512_cvtepi32_pd(_mm256_cvtepi8_epi32(_mm_loadl_epi64((const __m128i *)values)));
}

INLINE double *sum_at(const Bunch *bunch, int probe, size_t at) {
    return probe < PROBES ? (*bunch->probes)[(at - bunch->first) / 8][probe] : bunch->drift + at;
}

AVX512 static void add_left_bunch(const Rows *rows, const Linear *job, const Bunch *bunch) {
    for (Size at = bunch->first; at < bunch->end; at += LINEAR_STEP) {
        __m512d sums[PROBES + 1][2]; /* The last is the drift. */
#pragma GCC unroll 18
        for (int i = 0; i < 2 * (PROBES + 1); i++) sums[i / 2][i % 2] = _mm512_loadu_pd(sum_at(bunch, i / 2, at + i % 2 * 8));
        for (Size own = 0; own < bunch->count; own++) {
            const Size k = bunch->numbers[own];
            const int8_t *values = rows->values + k * rows->length + at;
            const __m512d wide[2] = {eight_at(values), eight_at(values + 8)};
            __builtin_prefetch((const void *)((uintptr_t)values + 192));
#pragma GCC unroll 18
            for (int i = 0; i < 2 * (PROBES + 1); i++) {
                const double factor = i / 2 < PROBES ? job->projections[k * PROBES + i / 2] : job->weights[k];
                sums[i / 2][i % 2] = _mm512_fmadd_pd(wide[i % 2], _mm512_set1_pd(factor), sums[i / 2][i % 2]);
            }
        }
#pragma GCC unroll 18
        for (int i = 0; i < 2 * (PROBES + 1); i++) _mm512_storeu_pd(sum_at(bunch, i / 2, at + i % 2 * 8), sums[i / 2][i % 2]);
    }
}

/* `count` is a constant where this is used, so that the sums stay in registers. */
AVX512 INLINE void add_right_few(const Rows *rows, const Linear *job, const Bunch *bunch, Size first, const int count) {
    __m512d sums[RIGHT_BUNCH][PROBES] = {0};
    const int8_t *values[RIGHT_BUNCH], *next[RIGHT_BUNCH];
    double weights[RIGHT_BUNCH];
    for (int own = 0; own < count; own++) {
        values[own] = rows->values + bunch->numbers[first + own] * rows->length;
        next[own] = rows->values + bunch->numbers[least(first + count + own, bunch->count - 1)] * rows->length;
        weights[own] = job->weights[bunch->numbers[first + own]];
    }
    const double *probes = sum_at(bunch, 0, bunch->first);
    double *drifts = bunch->drift;
    for (Size at = bunch->first, end = bunch->end; at < end; at += 8, probes += 8 * PROBES) {
        __m512d wide[RIGHT_BUNCH], drift = _mm512_loadu_pd(drifts + at);
#pragma GCC unroll 3
        for (int own = 0; own < count; own++) {
            __builtin_prefetch(next[own] + at, 0, 2);
            wide[own] = eight_at(values[own] + at);
            drift = _mm512_fmadd_pd(wide[own], _mm512_set1_pd(weights[own]), drift);
        }
        _mm512_storeu_pd(drifts + at, drift);
#pragma GCC unroll 8
        for (int p = 0; p < PROBES; p++) {
            const __m512d probe = _mm512_load_pd(probes + 8 * p);
#pragma GCC unroll 3
            for (int own = 0; own < count; own++) sums[own][p] = _mm512_fmadd_pd(wide[own], probe, sums[own][p]);
        }
    }
#pragma GCC unroll 24
    for (int i = 0; i < count * PROBES; i++)
        job->projections[bunch->numbers[first + i / PROBES] * PROBES + i % PROBES] +=
            _mm512_reduce_add_pd(sums[i / PROBES][i % PROBES]);
}

AVX512 static void add_right_bunch(const Rows *rows, const Linear *job, const Bunch *bunch) {
    Size done = 0;
    for (; done + RIGHT_BUNCH <= bunch->count; done += RIGHT_BUNCH) add_right_few(rows, job, bunch, done, RIGHT_BUNCH);
    for (; done < bunch->count; done++) add_right_few(rows, job, bunch, done, 1);
}

static void add_place(const Rows *rows, const Linear *job, Bunch bunch, Size place, int is_left) {
    const Size most = is_left ? LEFT_BUNCH : LEFT_BUNCH / RIGHT_BUNCH * RIGHT_BUNCH;
    bunch.drift = job->drift + place * rows->length;
    for (Size k = 0; k < job->count;) {
        for (bunch.count = 0; k < job->count && bunch.count < most; k++)
            if (job->places[k] == place) bunch.numbers[bunch.count++] = k;
        if (bunch.count) (is_left ? add_left_bunch : add_right_bunch)(rows, job, &bunch);
    }
}

/* `places` is the number of the drift's rows. */
AVX512 static void add_in_bunches(const Rows *rows, const Linear *job, Size places, int is_left) {
    const Size whole = rows->length / LINEAR_STEP * LINEAR_STEP;
    Strip probes;
    for (Size first = 0; first < whole; first += LINEAR_STRIP) {
        const Bunch strip = {.first = first, .end = least(first + LINEAR_STRIP, whole), .probes = &probes};
        for (int p = 0; p < PROBES; p++)
            for (Size at = first; at < strip.end; at += 8)
                memcpy(sum_at(&strip, p, at), job->probes + p * rows->length + at, sizeof probes[0][0]);
        for (Size place = 0; place < places; place++) add_place(rows, job, strip, place, is_left);
        for (int p = 0; is_left && p < PROBES; p++)
            for (Size at = first; at < strip.end; at += 8)
                memcpy(job->probes + p * rows->length + at, sum_at(&strip, p, at), sizeof probes[0][0]);
    }
    for (Size at = whole; at < rows->length; at++) add_linear_at(rows, job, at, is_left);
}
