# The integer kernel could meet an instruction that its machine hides

**Found by:** a model's reading of the journal.

**How it showed:** It was never seen. A hypervisor that offers VNNI and hides another AVX-512 set would crash a node on its first
rounded upload.

**Cause:** The kernel is compiled for five sets, and asked for one.

**Fix:** It asks for all five.

**Test:** None shows it: that takes a hypervisor with such a mask. The integer tests show that the kernel is still chosen here.
