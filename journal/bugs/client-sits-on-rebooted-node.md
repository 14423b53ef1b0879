# A client waited on a connection that its node had forgotten

**Found by.** A model's reading of the journal.

**How it showed.** In the simulator, a machine that lost power and was back within 2.5 s held a request for 20 to 40 s.

**Cause.** The probe uses another connection, and found the node alive. Nothing was sent on the dead one, so nothing
drew a reset.

**Fix.** TCP keep-alive asks after 4 s of silence. It takes 60 lost packets to end a connection by itself, so the
client's own rules still decide about a silent node.

**Test.** `tests/client/test_core.py`: `test_a_request_is_repeated_if_its_node_has_lost_power_and_is_back`.

**Cost.** Two empty packets every 4 s on an idle connection. A site that waits for a version still takes as long to
leave a silent node as the manual says.
