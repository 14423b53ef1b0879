/* What is linear in the components of integers.h, in float64. Each is added to one row of `drift`, and meets the probes. */

typedef struct {
    Size count;
    const int32_t *places; /* each component's row of `drift` */
    const double *weights;
    double *drift;       /* (rows, length) */
    double *probes;      /* (PROBES, length) */
    double *projections; /* (count, PROBES) */
} Linear;

AVX2 INLINE __m256d four_at(const int8_t *values) {
    return _mm256_cvtepi32_pd(_mm_cvtepi8_epi32(_mm_cvtsi32_si128(*(const AnyU32 *)values)));
}

AVX2 INLINE void add_drift(double *drift, __m256d values, double weight) {
    _mm256_storeu_pd(drift, _mm256_fmadd_pd(values, _mm256_set1_pd(weight), _mm256_loadu_pd(drift)));
}

/* On the right side the projections gain the components times the probes. `width` is a multiple of four. */
AVX2 INLINE void add_right_strip(const Rows *rows, const Linear *job, Size first, Size width) {
    __m256d probes[STRIP / 4][PROBES];
    for (Size i = 0; i < width; i += 4)
        for (int p = 0; p < PROBES; p++) probes[i / 4][p] = _mm256_loadu_pd(job->probes + p * rows->length + first + i);
    for (Size k = 0; k < job->count; k++) {
        const int8_t *values = rows->values + k * rows->length + first;
        double *drift = job->drift + job->places[k] * rows->length + first;
        double *projections = job->projections + k * PROBES;
        const double weight = job->weights[k];
        __m256d sums[PROBES];
        for (int p = 0; p < PROBES; p++) sums[p] = _mm256_setzero_pd();
        prefetch((const char *)values + 4 * rows->length, width);
        for (Size i = 0; i < width; i += 4) {
            const __m256d value = four_at(values + i);
            add_drift(drift + i, value, weight);
            for (int p = 0; p < PROBES; p++) sums[p] = _mm256_fmadd_pd(value, probes[i / 4][p], sums[p]);
        }
        for (int p = 0; p < PROBES; p++) projections[p] += (sums[p][0] + sums[p][2]) + (sums[p][1] + sums[p][3]);
    }
}

enum { TOGETHER = 8 }; /* components for which the images stay in registers */

/* On the left, `probes` are their images, and gain the components times the projections. */
AVX2 INLINE void add_left_strip(const Rows *rows, const Linear *job, Size first, Size width) {
    __m256d images[STRIP / 4][PROBES], wide[STRIP / 4][TOGETHER];
    for (Size i = 0; i < width; i += 4)
        for (int p = 0; p < PROBES; p++) images[i / 4][p] = _mm256_loadu_pd(job->probes + p * rows->length + first + i);
    for (Size start = 0; start < job->count; start += TOGETHER) {
        const Size count = least(TOGETHER, job->count - start);
        for (Size k = start; k < start + count; k++) {
            const int8_t *values = rows->values + k * rows->length + first;
            double *drift = job->drift + job->places[k] * rows->length + first;
            const double weight = job->weights[k];
            prefetch((const char *)values + TOGETHER * rows->length, width);
            for (Size i = 0; i < width / 4; i++) {
                const __m256d value = four_at(values + 4 * i);
                wide[i][k - start] = value;
                add_drift(drift + 4 * i, value, weight);
            }
        }
        const double *projections = job->projections + start * PROBES;
        for (Size i = 0; i < width / 4; i++) {
            __m256d sums[PROBES];
            for (int p = 0; p < PROBES; p++) sums[p] = _mm256_setzero_pd();
            for (Size k = 0; k < count; k++)
                for (int p = 0; p < PROBES; p++)
                    sums[p] = _mm256_fmadd_pd(wide[i][k], _mm256_set1_pd(projections[k * PROBES + p]), sums[p]);
            for (int p = 0; p < PROBES; p++) images[i][p] += sums[p];
        }
    }
    for (Size i = 0; i < width; i += 4)
        for (int p = 0; p < PROBES; p++) _mm256_storeu_pd(job->probes + p * rows->length + first + i, images[i / 4][p]);
}

/* The same for one position. */
INLINE void add_linear_at(const Rows *rows, const Linear *job, Size at, int is_left) {
    for (Size k = 0; k < job->count; k++) {
        const double value = rows->values[k * rows->length + at];
        job->drift[job->places[k] * rows->length + at] += value * job->weights[k];
        for (int p = 0; p < PROBES; p++) {
            double *probe = job->probes + p * rows->length + at, *projection = job->projections + k * PROBES + p;
            if (is_left) *probe += value * *projection;
            else *projection += value * *probe;
        }
    }
}

AVX2 INLINE void add_linear(const Rows *rows, const Linear *job, int is_left) {
    const Size whole = rows->length / 4 * 4;
    for (Size first = 0; first < whole; first += STRIP) {
        if (is_left) add_left_strip(rows, job, first, least(STRIP, whole - first));
        else add_right_strip(rows, job, first, least(STRIP, whole - first));
    }
    for (Size at = whole; at < rows->length; at++) add_linear_at(rows, job, at, is_left);
}

AVX2 static void add_left(const Rows *rows, const Linear *job) { add_linear(rows, job, 1); }
AVX2 static void add_right(const Rows *rows, const Linear *job) { add_linear(rows, job, 0); }
