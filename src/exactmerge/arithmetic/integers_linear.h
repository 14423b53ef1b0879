/* What is linear in the components of integers.h, in float64. Each is added to one row of `drift`, and meets the probes. */

typedef struct {
    Size count;
    const int32_t *places; /* each component's row of `drift` */
    const double *weights;
    double *drift;       /* (rows, length) */
    double *probes;      /* (PROBES, length) */
    double *projections; /* (count, PROBES) */
} Linear;

/* On the right side the projections gain the components times the probes. On the left, `probes` are their images, and
   gain the components times the projections. `width` is a multiple of four. */
AVX2 INLINE void add_linear_strip(const Rows *rows, const Linear *job, Size first, Size width, int is_left) {
    __m256d probes[STRIP / 4][PROBES];
    for (Size i = 0; i < width; i += 4)
        for (int p = 0; p < PROBES; p++) probes[i / 4][p] = _mm256_loadu_pd(job->probes + p * rows->length + first + i);
    for (Size k = 0; k < job->count; k++) {
        const int8_t *values = rows->values + k * rows->length + first;
        double *drift = job->drift + job->places[k] * rows->length + first;
        double *projections = job->projections + k * PROBES;
        const __m256d weight = _mm256_set1_pd(job->weights[k]);
        __m256d sums[PROBES];
        for (int p = 0; p < PROBES; p++) sums[p] = _mm256_set1_pd(is_left ? projections[p] : 0);
        prefetch((const char *)values + 4 * rows->length, width);
        for (Size i = 0; i < width; i += 4) {
            const __m256d value = _mm256_cvtepi32_pd(_mm_cvtepi8_epi32(_mm_cvtsi32_si128(*(const AnyU32 *)(values + i))));
            _mm256_storeu_pd(drift + i, _mm256_fmadd_pd(value, weight, _mm256_loadu_pd(drift + i)));
            for (int p = 0; p < PROBES; p++) {
                if (is_left) probes[i / 4][p] = _mm256_fmadd_pd(value, sums[p], probes[i / 4][p]);
                else sums[p] = _mm256_fmadd_pd(value, probes[i / 4][p], sums[p]);
            }
        }
        for (int p = 0; !is_left && p < PROBES; p++) projections[p] += (sums[p][0] + sums[p][2]) + (sums[p][1] + sums[p][3]);
    }
    for (Size i = 0; is_left && i < width; i += 4)
        for (int p = 0; p < PROBES; p++) _mm256_storeu_pd(job->probes + p * rows->length + first + i, probes[i / 4][p]);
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
    for (Size first = 0; first < whole; first += STRIP) add_linear_strip(rows, job, first, least(STRIP, whole - first), is_left);
    for (Size at = whole; at < rows->length; at++) add_linear_at(rows, job, at, is_left);
}

AVX2 static void add_left(const Rows *rows, const Linear *job) { add_linear(rows, job, 1); }
AVX2 static void add_right(const Rows *rows, const Linear *job) { add_linear(rows, job, 0); }
