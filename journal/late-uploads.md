# Uploads that are late

## The problem

On 64 servers, 90% of the sites had their receipts at 18 s and the last at 37 s. One server had about half of its cores, was never called slow, and kept its uploads.
A node gave up only uploads whose checks had not begun, and counted only those in what it told its peers.

## The rule

Each node tells its peers how many unchecked bytes it has, how many it checks in a second while uploads keep it busy, and how long its last upload still needs on its site's link.
A node is late if its own bytes will take a quarter longer than the median peer's, and longer than those links need. It then sends on the uploads that wait for it, until it is level.
