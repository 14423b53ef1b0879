"""Users' text, where it is shown to someone else."""


def as_cell(text: str) -> str:
    """A spreadsheet would run text that starts like a formula."""
    return "'" * text.startswith(tuple("=+-@")) + text


def printable(text: str) -> str:
    """With line breaks, terminal codes and the like spelt out, so that it cannot pose as anything but text."""
    return "".join(each if each.isprintable() else ascii(each)[1:-1] for each in text)
