"""A model card goes to outsiders, so no figure in it may be one site's."""

import re


def test_a_card_shows_only_the_figures_that_three_sites_stand_behind(federation):
    sites = [federation.site(name) for name in "abc"]
    for uploading, with_loss in ((3, 3), (3, 2), (2, 2)):
        for at, site in enumerate(sites[:uploading]):
            site.push(federation.train(site.pull(rank=2)), 10, metrics={"loss": at + 1.0} if at < with_loss else {})
        federation.close()
    for at, site in enumerate(sites):
        site.pull(version=1)
        site.report(1, {"f1": 0.25 * (at + 1)} | ({"rare": 0.125} if at else {}), 10)
    card = (federation.export() / "README.md").read_text()
    headings = re.search(r"(?m)^\| Round \|(.*)\|$", card)[1].split("|")
    rows = [
        {name.strip(): cell.strip() for name, cell in zip(headings, cells.split("|"), strict=True) if cell.strip()}
        for cells in re.findall(r"(?m)^\| [1-9] \|(.*)\|$", card)
    ]
    whole = {"Sites": "3", "Examples": "30"}
    assert rows == [whole | {"Training loss": "2", "Held-out `f1`": "0.5"}, whole, {"Sites": "2"}]
    assert "| Sites | 2 in round 3 |" in card
