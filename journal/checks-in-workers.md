# Checks in the workers

A worker process now hashes, decodes and judges each run of an upload's records, against heads in shared memory. One node of 8 cores takes in about 1,700 records a second, where it took 1,300.
