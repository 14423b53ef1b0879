"""Files in the record's folder, by which whoever breaks a real cluster aims a fault and has it judged.

hold     "uploading" keeps the round open with about half its uploads. "published" stops just after a publish.
         "trained" stops the sites before they push, and "about to close" the admin. Strike just after the release.
         "held", "excluded" and "about to approve" stop the governed model at those steps of a held version.
fault    "tolerated NAME" or "outage NAME". Write it once the fault is in force, and remove it before the healing.
         Rounds must go on during the first kind. Nothing may be acknowledged or closed during the second.

The check writes two more.

holding  Exists while the load has stopped at the phase in `hold`.
progress The newest version, and the last round that was closed.
"""

import time

STOPS = {
    "uploading": ("rest to upload", "about to close"),
    **{phase: (phase,) for phase in ("trained", "about to close", "published", "held", "excluded", "about to approve")},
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
        (load.folder / "holding").touch()
        while held():
            time.sleep(0.05)
        (load.folder / "holding").unlink(missing_ok=True)


def show_progress(load):
    draft = load.folder / "progress.new"
    while not load.stopped.wait(0.1):
        draft.write_text(f"{load.newest} {load.closed}\n")
        draft.replace(load.folder / "progress")


def note_faults(load):
    path = load.folder / "fault"
    while not load.stopped.wait(0.05):
        if text := read(path):
            began = load.now()
            load.until(lambda text=text: read(path) != text)
            kind, _, name = text.partition(" ")
            load.note("fault", name=name, began=began, outage=kind == "outage", tolerated=kind == "tolerated")
