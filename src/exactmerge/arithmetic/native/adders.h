/* Whether products gain by Winograd's inner product, which trades a multiplication for two additions. */

#include <cpuid.h>

/* Zen 4 has units that only add, and the time to feed them. Zen 5 has them too, but its products already take most of
   the instructions that it can issue. Intel's cores add in the units that multiply. See journal/paired-products.md. */
static int has_idle_adders(void) {
    static int family; /* A hypervisor takes tens of microseconds to answer. */
    unsigned int eax, ebx, ecx, edx;
    if (!family && __get_cpuid(1, &eax, &ebx, &ecx, &edx)) family = (eax >> 8 & 15) + (eax >> 20 & 255);
    return __builtin_cpu_is("amd") && family == 25;
}
