/* Tells a matrix that only weight decay has touched. Anyone can subtract such an update, so it hides no other.
   tests/arithmetic/test_decay.py has the same rule in numpy. Part of loops.h. */

/* Widens one column of B or row of A into `sent`, and its start as a site pulls it into `start`. Zeros follow both. */
TARGET static void OWN(load_component)(const Decay *decay, int is_b, Size component) {
    const Movement *job = decay->job;
    const Size length = is_b ? job->rows : job->columns, item_bytes = ITEM_BYTES[job->kind];
    const int has_start = component < job->start_rank;
    if (is_b) {
        const AnyU16 *head = (const AnyU16 *)job->head_b;
        for (Size i = 0; i < length; i++)
            OWN(widen)(job->b + (i * job->rank + component) * item_bytes, job->kind, 1, decay->sent + i);
        for (Size i = 0; has_start && i < length; i++)
            decay->start[i] = (float)(from_bfloat16(head[i * job->head_rank + component]) / job->scale);
    } else {
        OWN(widen)(job->a + component * length * item_bytes, job->kind, length, decay->sent);
        if (has_start) OWN(widen)(job->head_a + component * length * ITEM_BYTES[BF16], BF16, length, decay->start);
    }
    for (Size i = length; i < padded(length, LANES); i++) decay->sent[i] = decay->start[i] = 0;
}

TARGET INLINE double OWN(dot)(const double *one, const double *other, Size length) {
    Doubles sum = {0};
    for (Size i = 0; i < length; i += LANES) sum += AT(Doubles, one + i) * AT(Doubles, other + i);
    return OWN(sum_of)(sum);
}

/* The squared norm of what is sent, less so many times its start. */
TARGET INLINE double OWN(squared_rest)(const Decay *decay, double times, Size length) {
    Doubles sum = {0};
    for (Size i = 0; i < length; i += LANES) {
        const Doubles rest = AT(Doubles, decay->sent + i) - times * AT(Doubles, decay->start + i);
        sum += rest * rest;
    }
    return OWN(sum_of)(sum);
}

/* Whether each entry of that is within a share of its start, and a little more. */
TARGET INLINE int OWN(is_rest_within)(const Decay *decay, double times, Size length, double share, double more) {
    int64_t within = 1;
    for (Size i = 0; i < length; i++)
        within &= fabs(decay->sent[i] - times * decay->start[i]) <= share * fabs(decay->start[i]) + more;
    return (int)within;
}

/* Whether one factor's first `count` components, each perhaps negated, are their starts times one number up to 1. It
   passes over those whose sign is 0. `tolerance` is that of the record's rounding. */
TARGET static int OWN(has_shrunk)(const Decay *decay, int is_b, Size count, double tolerance) {
    const Size length = is_b ? decay->job->rows : decay->job->columns;
    double *signs = decay->signs, along = 0, whole = 0, change = 0;
    int64_t is_frozen = 1;
    for (Size j = 0; j < count; j++) {
        if (!signs[j]) continue;
        OWN(load_component)(decay, is_b, j);
        const double dot = OWN(dot)(decay->sent, decay->start, length), sign = signs[j] = dot < 0 ? -1 : 1;
        for (Size i = 0; i < length; i++) is_frozen &= decay->sent[i] == sign * decay->start[i];
        along += fabs(dot);
        whole += OWN(dot)(decay->start, decay->start, length);
        change += OWN(squared_rest)(decay, sign, length);
    }
    if (is_frozen) return 1;
    const double times = along / whole;
    if (!(0 < times && times < 1 + (tolerance ? 0 : CAST_ERROR))) return 0;

    double rest = 0;
    int fits_steps = 1, in_bfloat16 = 1, in_float16 = 1;
    for (Size j = 0; j < count; j++) {
        if (!signs[j]) continue;
        if (count > 1) OWN(load_component)(decay, is_b, j);
        if (tolerance) {
            rest += OWN(squared_rest)(decay, signs[j] * times, length);
            continue;
        }
        if (!OWN(is_rest_within)(decay, signs[j] * times, length, CAST_ERROR, CAST_STEP)) return 0;
        fits_steps = fits_steps && OWN(is_rest_within)(decay, signs[j] * times, length, STEPS_ERROR, 0);
        for (Size i = 0; i < length && in_bfloat16; i++) in_bfloat16 = is_bfloat16(decay->sent[i]);
        for (Size i = 0; i < length && in_float16; i++) in_float16 = is_float16(decay->sent[i]);
    }
    if (tolerance) return sqrt(rest) <= fmin(MOST_NOISE, 2 * tolerance) * sqrt(change);
    return fits_steps || in_bfloat16 || in_float16;
}

/* Whether A and B are their starts, each times a number up to 1. */
TARGET static int OWN(is_only_decayed)(const Decay *decay) {
    const Movement *job = decay->job;
    if (!(0 < job->start_rank && job->start_rank <= job->rank && job->scale)) return 0;
    decay->signs[0] = 1;
    if (!OWN(has_shrunk)(decay, 0, 1, job->tolerance ? MOST_NOISE : 0)) return 0; /* A trained one nearly always ends here. */

    for (Size j = job->start_rank; j < job->rank; j++) {
        OWN(load_component)(decay, 1, j);
        if (!has_any(decay->sent, job->rows)) continue;
        OWN(load_component)(decay, 0, j);
        if (has_any(decay->sent, job->columns)) return 0;
    }
    for (Size j = 0; j < job->start_rank; j++) decay->signs[j] = 1;
    if (!OWN(has_shrunk)(decay, 1, job->start_rank, job->tolerance)) return 0;
    for (Size j = 0; j < job->start_rank; j++) { /* A row of A does not count if its column of B is zero. */
        OWN(load_component)(decay, 1, j);
        decay->signs[j] = has_any(decay->start, job->rows);
    }
    return OWN(has_shrunk)(decay, 0, job->start_rank, job->tolerance);
}
