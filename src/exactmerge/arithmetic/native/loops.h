/* The hot loops. _kernels.c includes this once for each instruction set, having defined:

   SET          its name                     TARGET     the attribute that enables it
   LANES        float64 values in a vector   TILE_ROWS  rows of the product that its registers hold
   FMA(a, b, c) a * b + c on Floats          WIDE_FMA   the same on Doubles
   WIDEN(v)     HalfFloats to Doubles        FROM_INTS  HalfInts to Doubles
   LARGER(a, b) of Doubles, lane by lane
*/

#define JOIN_(name, set) name##_##set
#define JOIN(name, set) JOIN_(name, set)
#define QUOTE_(set) #set
#define QUOTE(set) QUOTE_(set)
#define OWN(name) JOIN(name, SET)
#define Doubles OWN(Doubles_)
#define Floats OWN(Floats_)
#define HalfFloats OWN(HalfFloats_)
#define HalfInts OWN(HalfInts_)
#define Longs OWN(Longs_)
#define AT(Vector, address) (*(Vector *)(address))

typedef double Doubles __attribute__((vector_size(8 * LANES), aligned(1), may_alias));
typedef float Floats __attribute__((vector_size(8 * LANES), aligned(1), may_alias));
typedef float HalfFloats __attribute__((vector_size(4 * LANES), aligned(1), may_alias));
typedef int32_t HalfInts __attribute__((vector_size(4 * LANES), aligned(1), may_alias));
typedef int64_t Longs __attribute__((vector_size(8 * LANES), aligned(1), may_alias));

TARGET INLINE double OWN(sum_of)(Doubles vector) {
    double sum = 0;
    for (int lane = 0; lane < LANES; lane++) sum += vector[lane];
    return sum;
}

TARGET INLINE void OWN(widen)(const char *restrict values, Kind kind, Size count, double *restrict wide) {
    if (kind == BF16) {
        for (Size i = 0; i < count; i++) wide[i] = from_bfloat16(((const AnyU16 *)values)[i]);
    } else if (kind == F16) {
        for (Size i = 0; i < count; i++) wide[i] = from_float16(((const AnyU16 *)values)[i]);
    } else if (kind == F32) {
        for (Size i = 0; i < count; i++) wide[i] = float_of(((const AnyU32 *)values)[i]);
    } else {
        memcpy(wide, values, count * sizeof(double));
    }
}

TARGET static double OWN(squares)(const char *values, Kind kind, Size count) {
    double wide[RUN] __attribute__((aligned(64)));
    Doubles sums[4] = {0};
    for (Size start = 0; start < count; start += RUN) {
        Size length = least(RUN, count - start);
        prefetch(values + (start + 2 * RUN) * ITEM_BYTES[kind], RUN * ITEM_BYTES[kind]);
        OWN(widen)(values + start * ITEM_BYTES[kind], kind, length, wide);
        while (length % (4 * LANES)) wide[length++] = 0;
        for (Size i = 0; i < length; i += 4 * LANES)
            for (int part = 0; part < 4; part++) {
                Doubles value = AT(Doubles, wide + i + part * LANES);
                sums[part] += value * value;
            }
    }
    return OWN(sum_of)(sums[0] + sums[1] + sums[2] + sums[3]);
}

/* What `dithered` gives, in half its steps, if every sum is a normal bfloat16 below 2^127. Returns whether that held. */
TARGET INLINE int OWN(narrow_normal)(const double *restrict values, const AnyDouble *restrict plus, int count,
                                     uint32_t key, uint32_t entry, AnyU16 *restrict out) {
    const uint32_t rebias = (1023 - 127) << 20, least_normal = 1 << 20, span = 253 << 20;
    uint32_t furthest = 0;
    for (int i = 0; i < count; i++) {
        const uint64_t sum = bits_of_double(values[i] + plus[i]);
        const uint32_t upper = (uint32_t)(sum >> 32), cut = upper << 19 | (uint32_t)sum >> 13;
        const uint32_t size = (upper & INT32_MAX) - rebias, above = size - least_normal;
        furthest = furthest > above ? furthest : above;
        out[i] = (uint16_t)(((size >> 13) + (dither_at(key, entry + i) > ~cut)) | (upper >> 16 & 0x8000));
    }
    return furthest < span;
}

/* Entries first to first + count of the job, plus as many float64 values at `change` unless that is NULL.
   Returns whether a finite value was too large for the new kind, and so was clipped. */
TARGET INLINE int OWN(narrow_run)(const Narrowing *job, const char *change, Size first, Size count) {
    double wide[RUN] __attribute__((aligned(64)));
    const uint32_t key = job->key;
    const double beyond = BEYOND[job->out_kind];
    int64_t clipped = 0;
    for (Size start = 0; start < count; start += RUN) {
        const int length = (int)least(RUN, count - start);
        const uint32_t entry = job->first + (uint32_t)(first + start);
        const AnyDouble *restrict plus = change ? (const AnyDouble *)change + start : ZEROS;
        char *restrict out = job->out + (first + start) * ITEM_BYTES[job->out_kind];
        const char *values = job->values + (first + start) * ITEM_BYTES[job->kind];
        OWN(widen)(values, job->kind, length, wide);
        /* A fold takes runs from eight rows in turn, which the processor does not foresee. */
        prefetch(values + RUN * ITEM_BYTES[job->kind], length / 16 * 16 * ITEM_BYTES[job->kind]);
        prefetch(out + RUN * ITEM_BYTES[job->out_kind], length / 16 * 16 * ITEM_BYTES[job->out_kind]);
        if (job->out_kind == BF16 && OWN(narrow_normal)(wide, plus, length, key, entry, (AnyU16 *)out)) continue;
        for (int i = 0; i < length; i++) clipped |= (fabs(wide[i] + plus[i]) >= beyond) & (fabs(wide[i]) < INFINITY);
        if (job->out_kind == BF16) {
            for (int i = 0; i < length; i++)
                ((AnyU16 *)out)[i] = dithered(wide[i], plus[i], dither_at(key, entry + i), 8, 7);
        } else if (job->out_kind == F16) {
            for (int i = 0; i < length; i++)
                ((AnyU16 *)out)[i] = dithered(wide[i], plus[i], dither_at(key, entry + i), 5, 10);
        } else if (job->out_kind == F32) {
            for (int i = 0; i < length; i++)
                ((AnyU32 *)out)[i] = dithered(wide[i], plus[i], dither_at(key, entry + i), 8, 23);
        } else {
            for (int i = 0; i < length; i++) ((AnyDouble *)out)[i] = wide[i] - (0.0 - plus[i]);
        }
    }
    return (int)clipped;
}

TARGET static int OWN(narrow)(const Narrowing *job, const char *change, Size first, Size count) {
    return OWN(narrow_run)(job, change, first, count);
}

#include "products.h"

#include "decay.h"
#include "grams.h"
#include "stacking.h"

#include "grids.h"
#include "sampling.h"

#include "deferring.h"

static const Kernels OWN(kernels) = {
    QUOTE(SET),    OWN(squares),     OWN(measure), OWN(is_only_decayed), OWN(narrow), OWN(stack),
    OWN(multiply), OWN(add_product), OWN(fold),    OWN(fold_at),         OWN(judge),  OWN(survey),
    OWN(place),    OWN(bound_lots),  OWN(pick),    OWN(sample),  OWN(weigh),  OWN(add_entries), OWN(sample_deferred),
};

#undef SET
#undef TARGET
#undef LANES
#undef TILE_ROWS
#undef FMA
#undef WIDE_FMA
#undef WIDEN
#undef LARGER
#undef FROM_INTS
