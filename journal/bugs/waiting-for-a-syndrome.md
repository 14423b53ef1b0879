# A pull failed while the nodes had no room to make a syndrome

Making a syndrome claims from the memory for large requests, which a slow upload can hold for minutes. Until then every node answered "busy", and the site gave up, although the whole grid was there to be read.

A maker also waited longer for that room than other nodes waited for the maker. They took it for silent, avoided it for the copies of uploads, and each queued the same work itself.

A node now answers within 6 s. If the syndrome is not made by then, the site is told that there is none, and takes the whole grid or the patches.
The test is in `tests/simulation/test_absences.py`.
