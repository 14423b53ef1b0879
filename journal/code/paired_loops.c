/* Bare loops of a product's tile, with some of its terms paired.

   cc -O2 -mavx512vnni -mavx512bw paired_loops.c && ./a.out, and likewise with -DFLOATS */

#include <immintrin.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#ifdef FLOATS
typedef long Word;
#define MULTIPLY "vfmadd231pd"
#define ADD "vaddpd"
#define ALL _mm512_set1_epi64
#define OPERATIONS 16
#else
typedef int Word;
#define MULTIPLY "vpdpbusd"
#define ADD "vpaddb"
#define ALL _mm512_set1_epi32
#define OPERATIONS 128
#endif

#define ADD_PRODUCT(sum, one, other) __asm__(MULTIPLY " %2, %1, %0" : "+v"(sum) : "v"(one), "v"(other))
#define SUM(out, one, other) __asm__(ADD " %2, %1, %0" : "=v"(out) : "v"(one), "v"(other))
#define EACH(i, count) _Pragma("GCC unroll 8") for (int i = 0; i < (count); i++)

enum { ROWS = 8, DEPTH = 240, REPEATS = 200000 };
static double left[ROWS * DEPTH], right[16 * DEPTH] __attribute__((aligned(64)));
static volatile __m512i sink;

static inline __attribute__((always_inline)) void tile(const int pairs, const int plain) {
    const Word *a = (const Word *)left;
    const __m512i *b = (const __m512i *)right;
    const int step = 2 * pairs + plain;
    __m512i sums[ROWS][2] = {0}, one, other;
    for (int done = 0; done < DEPTH; done += step, a += ROWS * step, b += 2 * step)
        EACH(i, ROWS) EACH(j, 2) {
            EACH(pair, pairs) {
                SUM(one, ALL(a[2 * pair * ROWS + i]), b[4 * pair + 2 + j]);
                SUM(other, ALL(a[(2 * pair + 1) * ROWS + i]), b[4 * pair + j]);
                ADD_PRODUCT(sums[i][j], one, other);
            }
            EACH(word, plain) {
                const int own = 2 * pairs + word, row = (i + 2 * word + 2) % ROWS;
                ADD_PRODUCT(sums[row][j], b[2 * own + j], ALL(a[own * ROWS + row]));
            }
        }
    EACH(i, ROWS) EACH(j, 2) sink = sums[i][j];
    __asm__ volatile("" ::: "memory");
}

#define TIME(pairs, plain)                                                                          \
    began = clock();                                                                                \
    for (int repeat = 0; repeat < REPEATS; repeat++) tile(pairs, plain);                            \
    printf("%d of %d: %.0f  ", 2 * pairs, 2 * pairs + plain,                                        \
           1e-9 * REPEATS * DEPTH * ROWS * 2 * OPERATIONS * CLOCKS_PER_SEC / (clock() - began))

int main(void) {
    for (int i = 0; i < ROWS * DEPTH; i++) left[i] = drand48() - 0.5;
    for (int i = 0; i < 16 * DEPTH; i++) right[i] = drand48() - 0.5;
    clock_t began;
    TIME(0, 4);
    TIME(1, 2);
    TIME(1, 1);
    TIME(1, 0);
    puts("Gop/s");
}
