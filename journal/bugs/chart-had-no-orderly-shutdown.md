# Any restart of a member's pod waited for a dead member

**Found by** a reading of the known issues.

**How it showed.** A new pod has no note in memory, so with one member of three dead it waited for that one.

**Cause.** Only the systemd unit ran `cluster shut-down`.

**Fix.** The chart runs it as the `preStop` hook. A crash of the pod's machine still waits.

**Test.** `tests/platform/test_chart.py` runs the hook's command against real members. No kubelet has run it.
