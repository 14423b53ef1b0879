"""The verifier's half that runs beside torch. See journal/measured-starts.md.

A state of an adapter is sound if it is the pulled start, or one optimizer step from a sound state on the pulled base.
`examining` shows the first, and `chain` the second. No process ever waits for another here, since the verifier may be
on in only some of them.
"""
