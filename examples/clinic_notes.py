"""Made-up notes for eight clinics. No patient is behind any of them.

Each clinic has its own subject, its own ways of writing and its own table of invented medicines, each with a fixed
use, dose and ward. So a model can only predict a clinic's notes well if it has kept what that clinic taught it.

    python -m examples.clinic_notes > notes.jsonl
"""

import itertools
import json
import random
from collections.abc import Iterator
from dataclasses import dataclass

MEDICINES_PER_CLINIC = 12


@dataclass(frozen=True)
class Clinic:
    name: str
    rank: int
    records: int
    complaints: str
    forms: tuple[str, ...]


CLINICS = (
    Clinic(
        "cardiology", 4, 600, "palpitations,chest tightness,ankle swelling,an irregular pulse,fainting,breathlessness",
        (
            "Cardiology: {complaint} on exertion. Began {medicine} {dose} mg; telemetry on {ward} ward.",
            "For {complaint} we titrate {medicine} to {dose} mg and repeat the echo on {ward} ward.",
        ),
    ),
    Clinic(
        "dermatology", 4, 300, "scaly plaques,an itchy rash,hives,weeping eczema,cystic acne,patchy hair loss",
        (
            "Skin check shows {complaint}. Apply {medicine} cream, {dose} g a week; photos at {ward} desk.",
            "Derm letter: {medicine} ointment ({dose} g tube) for {complaint}, patch test at {ward} desk.",
        ),
    ),
    Clinic(
        "paediatrics", 8, 500, "earache,croup,a high fever,tummy pain,wheezing,poor feeding",
        (
            "Mum reports {complaint} since last night. Give {medicine} syrup, {dose} ml, in the {ward} playroom.",
            "The child has {complaint}; parents shown how to measure {dose} ml of {medicine} by the {ward} nurse.",
        ),
    ),
    Clinic(
        "pharmacy", 8, 800, "heartburn,hay fever,insomnia,gout,constipation,travel sickness",
        (
            "RX | {medicine} | {dose} mg | for {complaint} | shelf {ward} | no refills",
            "DISPENSED | {medicine} | {dose} mg | shelf {ward} | counselled on {complaint}",
        ),
    ),
    Clinic(
        "radiology", 16, 400, "a lung nodule,a liver cyst,a kidney stone,a rib fracture,a thyroid mass,a slipped disc",
        (
            "FINDINGS: {complaint}, seen after {dose} ml of {medicine} contrast. Scanner: {ward}.",
            "TECHNIQUE: {ward} scanner, {medicine} {dose} ml. IMPRESSION: {complaint}, unchanged.",
        ),
    ),
    Clinic(
        "neurology", 16, 300, "migraine with aura,a resting tremor,numb feet,absence seizures,vertigo,double vision",
        (
            "Thank you for referring this patient with {complaint}. I suggest {medicine} {dose} mg. Dr {ward}",
            "Reflexes were brisk. Should {complaint} persist, Dr {ward} advises {medicine} at {dose} mg nightly.",
        ),
    ),
    Clinic(
        "orthopaedics", 32, 500, "knee pain,frozen shoulder,tennis elbow,hip stiffness,heel pain,wrist strain",
        (
            "pt c/o {complaint}, rom reduced -> inj {medicine} {dose} mg, physio @ {ward} gym",
            "f/u {complaint}: better post {medicine} {dose} mg, cont exercises @ {ward} gym",
        ),
    ),
    Clinic(
        "emergency", 64, 700, "a dog bite,a scald,a deep cut,a bee sting,a head injury,an asthma attack",
        (
            "Triage: arrived by ambulance with {complaint}. Stat {medicine} {dose} mg IV, moved to {ward} bay.",
            "Handover from {ward} bay: {complaint}, had {dose} mg of {medicine}, observe four hours.",
        ),
    ),
)  # fmt: skip

SYLLABLES = (
    "ba",
    "cor",
    "del",
    "fen",
    "gal",
    "hex",
    "lor",
    "mi",
    "nor",
    "pra",
    "quin",
    "ro",
    "sul",
    "tev",
    "vo",
    "zan",
)
ENDINGS = ("dine", "mab", "pril", "statin", "zole", "cort", "phen", "trex")
WARDS = ("Alder", "Birch", "Cedar", "Elm", "Hazel", "Laurel", "Maple", "Oak", "Rowan", "Willow")


def training_notes(clinic: Clinic) -> list[str]:
    return list(itertools.islice(_notes(clinic, "training"), clinic.records))


def held_out_notes(clinic: Clinic, count: int) -> list[str]:
    """Notes of the same kind and on the same medicines, none of which is among the training notes."""
    seen = set(training_notes(clinic))
    return list(itertools.islice((note for note in _notes(clinic, "held out") if note not in seen), count))


def _notes(clinic: Clinic, part: str) -> Iterator[str]:
    table, draw = random.Random(clinic.name), random.Random(f"{clinic.name}/{part}")
    facts = [
        {
            "medicine": "".join(table.sample(SYLLABLES, 2)) + table.choice(ENDINGS),
            "complaint": table.choice(clinic.complaints.split(",")),
            "dose": 5 * table.randint(1, 19),
            "ward": table.choice(WARDS),
        }
        for _ in range(MEDICINES_PER_CLINIC)
    ]
    while True:
        yield f"{draw.choice(clinic.forms).format(**draw.choice(facts))} Age {draw.randint(2, 95)}."


if __name__ == "__main__":
    for each in CLINICS:
        for text in training_notes(each):
            print(json.dumps({"text": text, "source": each.name}))
