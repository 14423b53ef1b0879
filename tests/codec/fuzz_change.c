/* A coverage-guided fuzzer for the coder of uploads. codec/README.md has the command.

   The first bytes choose a code and a shape. The rest is decoded as a stream, and is also taken as values, which must
   survive a round trip. Their stream is then damaged and decoded, which reaches further than chance would. */
#include "../../src/exactmerge/codec/native/change.h"

static Components blank(Kind kind, size_t rank, size_t length, bool by_columns, float divisor) {
    uint8_t *data = calloc(rank * length, kind == F32 ? 4 : 2);
    return (Components){data, kind, rank, length, by_columns ? 1 : length, by_columns ? rank : 1, divisor};
}

static const float *units; /* of a counted code */

static Outcome decode(Components start, Components out, bool rounded, const uint8_t *stream, size_t size) {
    return decode_change(&(Change){.start = start, .values = out, .units = units}, rounded, stream, size);
}

int LLVMFuzzerInitialize(int *count, char ***arguments) {
    fill_log_table();
    return 0;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    if (size < 12) return 0;
    choose_lanes(data[10] / 4 % 3 * 8);
    const bool rounds = data[0] & 1, by_columns = data[0] & 2;
    const Kind kind = (data[0] >> 2) % 3, sent_kind = rounds ? F32 : kind;
    const size_t rank = 1 + data[1] % 12, length = 1 + data[2], count = rank * length, rest = size - 11;
    Components start = blank(BF16, rank, length, by_columns, data[0] & 64 ? 3 : 1);
    Components values = blank(kind, rank, length, by_columns, 1);
    Components out = blank(sent_kind, rank, length, by_columns, 1);
    float some_units[12];
    for (size_t j = 0; j < rank; j++) some_units[j] = ldexpf(1, -(data[7] + j) % 100);
    units = rounds && data[0] & 128 ? some_units : NULL;
    if (units && !by_columns) out.kind = COUNTS;
    start.rank -= data[1] / 12 % (rank + 1);
    const uint32_t mask = *(const AnyU32 *)(data + 3);
    for (size_t i = 0; i < count; i++) {
        uint32_t noise = 0;
        for (size_t byte = 0; byte < 4; byte++) noise = noise << 8 | data[11 + (4 * i + byte + i / rest) % rest];
        const uint32_t begun = ((AnyU16 *)start.data)[i] = 0x3C00 ^ (dither_at(1, i) & 0x81FF);
        const uint32_t bits = begun << 16 ^ (noise & mask);
        kind == F32 ? (((AnyU32 *)values.data)[i] = bits) : (((AnyU16 *)values.data)[i] = bits >> 16);
    }
    decode(start, out, rounds, data + 11, rest);

    double gram[144], waters[12], misses[288], peaks[12];
    uint32_t fraction_bits;
    bool finite = fill_grams(&values, &start, 1, gram, &fraction_bits, peaks) == DONE;
    for (size_t j = 0; j < rank; j++) finite &= gram[j * rank + j] < 1e36, waters[j] = ldexp(1, -data[7] / 2);
    if (finite) {
        Encoded encoded = {0};
        Change change = {.values = values, .start = start, .seed = mask, .units = units};
        change.fraction_bits = fraction_bits;
        if (encode_change(&change, gram, rounds ? waters : NULL, misses, &encoded) != DONE) abort();
        /* In an allocation of exactly its size, so that the sanitizer sees a read past it. */
        const size_t bytes = stream_size(&encoded);
        uint8_t *stream = malloc(bytes);
        copy_stream(stream, &encoded);
        choose_lanes(data[10] / 12 % 3 * 8);
        if (decode(start, out, rounds, stream, bytes) != DONE) abort();
        /* For a rounded code, the check in the stream has shown that the decoder got what the encoder meant. */
        if (!rounds && memcmp(out.data, values.data, count * (kind == F32 ? 4 : 2))) abort();
        for (size_t i = 0; i <= data[10] % 4; i++)
            stream[(*(const AnyU16 *)(data + 8) + i) % bytes] ^= data[11 + i % rest];
        decode(start, out, rounds, stream, bytes);
        free(stream), free(encoded.memory);
    }
    free(start.data), free(values.data), free(out.data);
    return 0;
}
