/* How many of each mix of instructions one core starts in a nanosecond: gcc -O2 -mavx2 -mfma avx2_ports.c */
#include <stdio.h>
#include <time.h>

static int zeros[64] __attribute__((aligned(64)));

#define TIME(name, body)                                                                             \
    do {                                                                                             \
        const clock_t began = clock();                                                               \
        for (int i = 0; i < 20000000; i++)                                                           \
            __asm__ volatile(".irp n,4,5,6,7,8,9,10,11,12,13\n" body "\n.endr" : : "r"(zeros));      \
        printf("%s: %.1f\n", name, 0.2 * CLOCKS_PER_SEC / (clock() - began));                        \
    } while (0)
#define ADD "vpaddw %%ymm2,%%ymm\\n,%%ymm\\n\n"
#define BYTES "vpmaddubsw %%ymm0,%%ymm1,%%ymm2\n"

int main(void) {
    __asm__ volatile("vzeroall");
    TIME("fma", "vfmadd231ps %%ymm0,%%ymm1,%%ymm\\n");
    TIME("add", ADD);
    TIME("maddubs", BYTES);
    TIME("madd", "vpmaddwd %%ymm0,%%ymm1,%%ymm2");
    TIME("maddubs, add", BYTES ADD);
    TIME("madd, add", "vpmaddwd %%ymm0,%%ymm1,%%ymm2\n" ADD);
    TIME("maddubs, madd, add", BYTES "vpmaddwd %%ymm0,%%ymm2,%%ymm2\n" ADD);
    TIME("maddubs of memory, add", "vpmaddubsw (%0),%%ymm1,%%ymm2\n" ADD);
    TIME("broadcast, maddubs, add", "vbroadcastss (%0),%%ymm0\n" BYTES ADD);
}
