"""Seeded tables with a marker in every unnamed cell, saved and damaged as people do."""

import csv
import gzip
import io
import random
import re
from dataclasses import dataclass, field

import openpyxl

MARKER = re.compile(r"Zq|7391|1931")
NOTES = [
    "Rash on the arm",
    "Cough",
    "Fever, cough, and a rash",
    "Talked about diagnosis, note, department, diet",
    "Pain; no rash",
    "BP 120/80 | pulse 72",
    "Give 1,000 ml, then 2,5 mg.",
    'She said "no pain" and left',
    'Wound of 2"',
    "Fièvre à 39 °C",
    "Dear Dr Lee,\n\nPlease see this man, who has chest pain.\nKind regards,",
    "Seen today.\nPlan: rest, fluids",
]
UNNAMED = {
    "MRN": lambda draw, at: f"7391{at:03}",
    "Visit #": lambda draw, at: f"V7391-{at}",
    "Born": lambda draw, at: f"1931-0{draw.randint(1, 9)}-1{draw.randint(0, 9)}",
    "Patient": lambda draw, at: draw.choice(["Zqann Zqashby", "Zqbob Zqcolley", "Zqdi Zqelwin"]) + "abcdefgh"[at % 8],
    "Doctor": lambda draw, at: draw.choice(["Zqlee, Zqflo", "Zqgus, Zqhal"]),
    "Comments": lambda draw, at: draw.choice(
        ["", "Zqnone", "Zqrang Zqtwice", "Zqrang\nZqkin Zqmary, 7391, Zqson\nZqend"]
    ),
}
TITLES = [["Clinical notes"], ["Note"], ["Referrals, March"], ["Printed by:", "Zqann"], ["Printed", "1931-03-04"]]


@dataclass
class Table:
    header: list
    rows: list
    named: list
    above: list = field(default_factory=list)

    @property
    def options(self):
        return ["--text", self.named[0], *["--label", "Department"] * (len(self.named) > 1)]

    @property
    def records(self):
        places = [self.header.index(name) for name in self.named]
        return [dict(zip(("text", "label"), (row[at] for at in places), strict=False)) for row in self.rows]

    @property
    def has_ids(self):
        return bool({"MRN", "Visit #", "Born"} & set(self.header))


def table(draw, notes=NOTES, unnamed=UNNAMED):
    named = ["Note", "Department"][: draw.randint(1, 2)]
    header = [*named, *draw.sample(sorted(unnamed), draw.randint(1, 4))]
    draw.shuffle(header)
    makers = unnamed | {"Note": lambda *_: draw.choice(notes), "Department": lambda *_: draw.choice(["Skin", "Chest"])}
    count = draw.choice([3, 6, 12, 40])
    return Table(header, [[makers[name](draw, at) for name in header] for at in range(count)], named)


def add_titles(draw, made):
    made.above = [*draw.sample(TITLES, draw.randint(0, 2)), *[[]] * draw.randint(0, 1)]


def as_csv(rows, delimiter, **style):
    csv.writer(text := io.StringIO(), delimiter=delimiter, lineterminator="\n", **style).writerows(rows)
    return text.getvalue()


def as_workbook(rows, change=None):
    book = openpyxl.Workbook()
    for row in rows:
        book.active.append([cell or None for cell in row])
    if change:
        change(book)
    book.save(data := io.BytesIO())
    return data.getvalue()


def saved(draw, rows, width):
    """In one of the ways that lose nothing."""
    if draw.random() < 0.1:
        return as_workbook(rows, draw.choice([None, add_hidden_sheet, add_cover, add_stray_cell]))
    rows = [[*row, *[""] * (width - len(row))] for row in rows] if draw.random() < 0.5 else rows
    text = as_csv(rows, draw.choice(",;\t|"), quoting=draw.choice([csv.QUOTE_MINIMAL] * 3 + [csv.QUOTE_ALL]))
    data = text.replace("\n", draw.choice(["\n", "\r\n"])).encode(draw.choice(["utf-8", "utf-8-sig", "utf-16"]))
    return gzip.compress(data) if draw.random() < 0.1 else data


def add_hidden_sheet(book):
    (sheet := book.create_sheet("Raw", 0)).sheet_state = "hidden"
    for row in [["Note", "Department"], ["Zqann", "Zqbob"], ["Zqcy", "Zqdi"]]:
        sheet.append(row)


def add_cover(book):
    sheet = book.create_sheet("About", 0)
    sheet["A1"], sheet["A2"] = "Note", "Zqann made this"


def add_stray_cell(book):
    book.active["XFD2"] = " "


def sound(draw):
    made = table(draw)
    add_titles(draw, made)
    rows = list(made.rows)
    if draw.random() < 0.3:
        rows.insert(draw.randint(1, len(rows)), draw.choice([[], made.header]))
    return made, saved(draw, [*made.above, made.header, *rows], len(made.header)), made.options


def title_is_named(draw):
    made = table(draw)
    add_titles(draw, made)
    rows = [["Clinical notes"], *made.above, made.header, *made.rows]
    return made, saved(draw, rows, len(made.header)), ["--text", "Clinical notes"]


def no_header(draw):
    made = table(draw)
    return made, saved(draw, made.rows, len(made.header)), made.options


def two_exports(draw):
    """The second has another order, and keeps at least two of the headings or has ids."""
    made = table(draw)
    order = draw.sample(range(len(made.header)), len(made.header))
    renamed = draw.sample(made.header, draw.randint(0, len(order) - 2 * (not made.has_ids)))
    second = [[f"Other {name}" if name in renamed else name for name in made.header], *made.rows]
    rows = [made.header, *made.rows, *([row[at] for at in order] for row in second)]
    return made, saved(draw, rows, len(order)), made.options


def _plain(draw):
    """With no cell that needs quotes, so that the damage is the only one."""
    unnamed = {name: make for name, make in UNNAMED.items() if name not in ("Doctor", "Comments")}
    return table(draw, [NOTES[0], NOTES[1], NOTES[9]], unnamed), draw.choice(",;\t|")


def _damaged(made, delimiter, changes):
    rows = [[changes.get((number, at), cell) for at, cell in enumerate(row)] for number, row in enumerate(made.rows)]
    return made, "".join(delimiter.join(row) + "\n" for row in [made.header, *rows]).encode(), made.options


def stray_quotes(draw):
    made, delimiter = _plain(draw)
    first, last = sorted(draw.sample(range(len(made.rows)), 2))
    at = made.header.index("Note")
    padded = {(draw.randint(first, last), draw.randrange(len(made.header)))} - {(first, at)}
    changes = {(row, place): f" {made.rows[row][place]}" for row, place in padded}
    return _damaged(made, delimiter, changes | {(first, at): '"I feel dizzy', (last, at): 'Wound of 2"'})


def broken_cell(draw):
    """It has a line break or a delimiter without quotes, or a quotation mark that is not doubled."""
    made, delimiter = _plain(draw)
    row, at = draw.randrange(len(made.rows)), draw.randrange(len(made.header))
    at = at if made.header[at] in ("Note", "Patient") else made.header.index("Note")
    word = "Part" if made.header[at] == "Note" else "Zqpart"
    like_a_row = f"{delimiter} ".join([word] * len(made.header)).replace("\t ", "\t")
    quoted = [f'"{word} "ouch" {word}', f'"{word} "ouch"', f'"{word} 2" {word}']
    cells = [f'{start}\n{middle}\n{word}"' for start in quoted for middle in (word, like_a_row)]
    cells += [f"{word}\n{word}", f"{word}\n\n{word}\n{word}", f"{word}{delimiter} {word}"]
    cells += [f"{word}\n{like_a_row}\n{word}"] * (delimiter == ",")
    return _damaged(made, delimiter, {(row, at): draw.choice(cells)})


def cut_letter(draw):
    made, data, options = _damaged(*_plain(draw), {})
    return made, data.replace("°".encode(), b"\xc2", 1), options


def error_value(draw):
    made = table(draw)
    rows = [list(row) for row in made.rows]
    draw.choice(rows)[made.header.index("Note")] = draw.choice(["#NAME?", "#N/A", "=A1"])
    return made, as_workbook([made.header, *rows]), ["--text", "{Note}", *made.options[2:]]


KINDS = [
    *[sound] * 6,
    title_is_named,
    no_header,
    *[two_exports, stray_quotes, broken_cell] * 2,
    cut_letter,
    error_value,
]


def case(seed):
    """The kind, the table as it was meant, its file and the options."""
    kind = (draw := random.Random(seed)).choice(KINDS)
    return kind, *kind(draw)
