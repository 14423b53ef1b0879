/* A coverage-guided fuzzer for the native coder. codec/README.md has the command.

   The first bytes choose a format and a shape. The rest is decoded as a stream, and is also taken as values, which
   must survive a round trip. Their stream is then damaged and decoded, which reaches further than chance would. */
#include "../../src/exactmerge/codec/native/factor.h"
#include "../../src/exactmerge/codec/native/moves.h"

typedef enum { FACTOR, INTEGERS, PATCH, WHOLE_GRID } Format;

typedef struct {
    Format format;
    size_t rows, columns, entries;
    int width;
    uint8_t *old; /* The contexts of integers, or the cells before a patch. */
} Case;

/* In an allocation of exactly its size, so that the sanitizer sees a read past it. */
typedef struct {
    uint8_t *data;
    size_t size;
} Stream;

static Moves moves_of(const Case *test, uint8_t *values) {
    return (Moves){{test->format == PATCH ? test->old : NULL, test->width}, {values, test->width}, test->entries};
}

static Outcome decode(const Case *test, const Stream streams[2], uint8_t *values) {
    Reader reader;
    if (test->format == INTEGERS)
        return decode_integers(streams->data, streams->size, test->old, (int32_t *)values, test->entries);
    if (test->format == FACTOR)
        return open_stream(&reader, streams->data, streams->size)
                   ? decode_factor(&(Factor){{test->rows, test->columns}, (uint16_t *)values}, &reader)
                   : DAMAGED;
    Moves moves = moves_of(test, values);
    Outcome outcome = decode_moves(&moves, streams[0].data, streams[0].size, streams[1].data, streams[1].size);
    return free_moves(&moves), outcome;
}

static void encode(const Case *test, uint8_t *values, Stream streams[2]) {
    Encoded out[2] = {0};
    Moves moves = moves_of(test, values);
    if (test->format == FACTOR     ? encode_factor(&(Factor){{test->rows, test->columns}, (uint16_t *)values}, out)
        : test->format == INTEGERS ? encode_integers(test->old, (int32_t *)values, test->entries, out)
                                   : encode_moves(&moves, out, out + 1))
        abort();
    for (int i = 0; i < 2; i++) {
        streams[i].size = out[i].memory ? stream_size(out + i) : 0;
        streams[i].data = malloc(streams[i].size);
        if (out[i].memory) copy_stream(streams[i].data, out + i);
        free(out[i].memory);
    }
}

/* Gives the values the histories that a merger would. */
static void make_cells(const Case *test, uint8_t *values) {
    Moves moves = moves_of(test, values);
    for (size_t i = 0; i < test->entries; i++) {
        int32_t old, new;
        load_cells(moves.old, i, 1, &old), load_cells(moves.new, i, 1, &new);
        if (count_of(new) == count_of(old))
            new = aged(old);
        else
            new = moved_to(count_of(new), count_of(new) < count_of(old));
        store_cells(moves.new, i, 1, &new);
    }
}

int LLVMFuzzerInitialize(int *count, char ***arguments) {
    fill_log_table();
    prepare_moves();
    return 0;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    if (size < 9) return 0;
    Case test = {data[0] & 3, 1 + data[1] % 24, 1 + data[2]};
    test.entries = test.rows * test.columns;
    test.width = test.format == FACTOR ? 2 : test.format == INTEGERS ? 4 : 1 << (data[0] >> 3) % 3;
    size_t bytes = test.entries * test.width, rest = size - 8;
    uint8_t *values = malloc(bytes), *decoded = malloc(bytes), masks[2] = {data[3], data[4]};
    test.old = malloc(bytes);
    for (size_t i = 0; i < bytes; i++) {
        test.old[i] = data[8 + i % rest] * (data[0] & 4 ? i / rest + 1 : 1);
        uint8_t from = test.format == PATCH ? test.old[i] : test.format == FACTOR ? 0x3C : 0;
        values[i] = from ^ (data[8 + (7 * i + i / rest) % rest] & masks[i % 2]);
    }
    size_t cut = test.format >= PATCH ? rest * data[7] / 255 : rest;
    decode(&test, (Stream[]){{(uint8_t *)data + 8, cut}, {(uint8_t *)data + 8 + cut, rest - cut}}, decoded);

    if (test.format >= PATCH) make_cells(&test, values);
    Stream streams[2], *damaged = streams;
    encode(&test, values, streams);
    if (decode(&test, streams, decoded) != DONE || memcmp(values, decoded, bytes)) abort();
    damaged += data[7] >> 7 && streams[1].size;
    for (size_t i = 0; i <= data[7] % 4; i++)
        damaged->data[((data[5] | data[6] << 8) + i) % damaged->size] ^= data[8 + i % rest];
    decode(&test, streams, decoded);
    free(streams[0].data), free(streams[1].data), free(values), free(decoded), free(test.old);
    return 0;
}
