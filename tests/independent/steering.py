"""Two files in the record's folder, by which whoever breaks a real cluster aims a fault and has it judged.

hold     "uploading" keeps the round open with about half its uploads. "published" stops just after a publish.
         "held" and "excluded" stop the governed model with a held version, and just after an exclusion from one.
fault    "tolerated NAME" or "outage NAME". Write it once the fault is in force, and remove it before the healing.
         Rounds must go on during the first kind. Nothing may be acknowledged or closed during the second.
"""

import time

STOPS = {
    "uploading": ("rest to upload", "about to close"),
    **{phase: (phase,) for phase in ("published", "held", "excluded")},
}


def read(path):
    try:
        return path.read_text().strip()
    except FileNotFoundError:
        return ""


def hold(load, phase):
    def held():
        return phase in STOPS.get(read(load.folder / "hold"), ())

    if held():
        print(f"holding at '{phase}'; remove {load.folder / 'hold'} to go on", flush=True)
    while held():
        time.sleep(0.05)


def note_faults(load):
    path = load.folder / "fault"
    while not load.stopped.wait(0.05):
        if text := read(path):
            began = load.now()
            load.until(lambda text=text: read(path) != text)
            kind, _, name = text.partition(" ")
            load.note("fault", name=name, began=began, outage=kind == "outage", tolerated=kind == "tolerated")
