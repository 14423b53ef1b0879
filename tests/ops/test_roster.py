import stat

import pytest

from exactmerge import ExactMergeError, Refused, Site, Unavailable
from exactmerge.client.roster import enrol, read_roster
from exactmerge.formats.names import new_site_token
from tests.common.unseen_files import failing
from tests.ops.common.roster import tokens_in

EXPECTED = {"Zürich, Nord": 5000, "007": None, "北京": 12}
COMMAS = 'site,max_examples\n"Zürich, Nord",5000\n007,\n北京,12\n'


@pytest.mark.parametrize(
    "data",
    [
        COMMAS.encode(),
        *(COMMAS.replace("max_examples", it).encode() for it in ("Maximum examples", "max_example", "Cap (per round)")),
        f"Hospital:,St Mary\n\n{COMMAS}".encode(),
        COMMAS.replace("\n", "\r\n").encode("utf-8-sig"),
        COMMAS.replace("\n", "\r").encode(),
        COMMAS.replace("5000", "5.00E+03").replace(" ", "\xa0").encode(),
        COMMAS.replace("ü", "u\u0308").encode(),
        "Name\tCap\r\nZürich, Nord\t5 000\r\n007\t\r\n北京\t12.0\r\n".encode("utf-16"),
        "sep=;\nA, b;;\n;;\nRegion;Site name;Max. examples\nx; Zürich, Nord ;5.000\n;;\ny;007\n;北京;12\n".encode(),
        '"Notes","Site","Cap",\n"two\nlines","Zürich, Nord","5,000",\n"","007","",\n"","北京","12",\n,,,\n'.encode(),
    ],
)
def test_files_as_spreadsheets_save_them(tmp_path, data):
    (tmp_path / "sites.csv").write_bytes(data)
    assert read_roster(tmp_path / "sites.csv") == EXPECTED


@pytest.mark.parametrize(
    ("data", "cause"),
    [
        (b"a\nb\n", "no column is headed"),
        (b"site,cap\na,5\nTotal,5\n", "line 3: 'Total' does not look like a site"),
        (b"site,cap\na,5\nb,6\nTotal (2 sites),11\n", "line 4: .* does not look like a site"),
        (b"site,cap\na,5\nb,6\nAll sites,11\n", "line 4: .* does not look like a site"),
        (b"site,cap\na,5\nb,7\nAverage,6\n", "line 4: .* does not look like a site"),
        (b"site,trainingCap\na,5\n", "--cap-column"),
        (b"site,nmax\na,5\n", "--cap-column"),
        (b"site,Upper bound\na,5\n", "--cap-column"),
        (b"site,max_exmaples\na,5\n", "does the column 'max_exmaples' hold caps"),
        (b"site,Sample limit\na,5\n", "--cap-column"),
        (b"site,cap,max_examples\na,5,6\n", "rename one"),
        (b"site,cap,notes\na,5,000\n", "line 2: is 5,000 one number"),
        (b"site,cap,notes\na,70,new\nb,12,500\n", "line 3: is 12,500 one number"),
        (b"Hospital,St Mary\nsite,cap\na,5\n", "line 2: it looks like a header"),
        (b"site,cap\na,5\nExported 2026-01-05,\n", "line 3: 'Exported 2026-01-05' does not look"),
        (b"site,cap\na,5\nAsk the registry office\n", "line 3: .* does not look"),
        (b"site\na\nb\n\nFor internal use\n", "line 5: .* does not look"),
        (b"site\n", "lists no sites"),
        (b"site\na\na\n", "line 3: site 'a' is listed twice"),
        (b"site,cap\na,1.5\n", "line 2: '1.5' is not a cap"),
        (b"site,cap\n,5\n", "line 2: '' is not a valid site name"),
        (b"site,cap\na,5,000\n", "line 2: it has more cells"),
        (b'site\n"a\nb\n', "is not CSV"),
        ("site\nZürich\n".encode("cp1252"), "--encoding cp1252"),
        (b"PK\x03\x04", "is a workbook"),
    ],
)
def test_what_is_ambiguous_is_refused_with_its_line(tmp_path, data, cause):
    (tmp_path / "sites.csv").write_bytes(data)
    with pytest.raises(Refused, match=cause):
        read_roster(tmp_path / "sites.csv")


def test_ordinary_names_and_other_columns_of_numbers_are_not_taken_for_mistakes(tmp_path):
    (path := tmp_path / "sites.csv").write_text(
        "site,cap,beds\nTotal Care,500,120\nPage Memorial,9000,80\nAll Saints,,\n"
    )
    assert read_roster(path) == {"Total Care": 500, "Page Memorial": 9000, "All Saints": None}
    path.write_text("site,limit\na,5\n")
    assert [read_roster(path, cap_column=it) for it in ("Limit", "none")] == [{"a": 5}, {"a": None}]


def test_2000_sites_are_enrolled_and_a_rerun_adds_only_the_new(federation, command, tmp_path):
    roster, out = tmp_path / "sites.csv", tmp_path / "tokens.csv"
    roster.write_text("Klinik;Cap\n" + "".join(f"Köln {n};{n + 1}\n" for n in range(2000)), encoding="cp1252")
    line = ("site", "import", federation.model, roster, "--out", out, "--column", "klinik", "--encoding", "cp1252")
    assert "Enrolled 2,000 sites" in command(federation.cluster, *line)
    assert stat.S_IMODE(out.stat().st_mode) == 0o600
    first = tokens_in(out)
    roster.write_bytes(roster.read_bytes() + b"=1+1;\n")
    done = command(federation.cluster, *line, "--json")
    assert (done["enrolled"], done["already"]) == (1, 2000)
    assert tokens_in(out).items() > first.items()
    assert Site(federation.urls, tokens_in(out)["'=1+1"]).whoami().site == "=1+1"
    assert Site(federation.urls, first["Köln 1999"]).whoami().site == "Köln 1999"
    assert {site.name: site.max_examples for site in federation.admin.sites(federation.model)}["Köln 7"] == 8


def test_tokens_are_on_disk_before_they_take_effect(federation, tmp_path, monkeypatch):
    ask = federation.admin.transport.ask

    async def cut(*request):
        await ask(*request)
        raise Unavailable("the link broke")

    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(federation.admin.transport, "ask", cut)
        enrol(federation.admin, federation.model, {"a": None}, tmp_path / "tokens.csv")
    written = tokens_in(tmp_path / "tokens.csv")
    assert enrol(federation.admin, federation.model, {"a": None}, tmp_path / "tokens.csv").already == 1
    assert Site(federation.urls, written["a"]).whoami().site == "a"


def test_another_file_is_not_overwritten_with_tokens(federation, tmp_path):
    (tmp_path / "sites.csv").write_text("site\na\n")
    with pytest.raises(Refused, match="is not a file of tokens"):
        enrol(federation.admin, federation.model, {"a": None}, tmp_path / "sites.csv")
    assert federation.admin.sites(federation.model) == []


def test_a_token_that_was_replaced_is_not_revived_for_a_model_of_the_same_name(federation, tmp_path):
    admin, model, out = federation.admin, federation.model, tmp_path / "tokens.csv"
    enrol(admin, model, {"a": None}, out)
    leaked = tokens_in(out)["a"]
    admin.rotate_token(model, "a")
    admin.delete_model(model, admin.model_status(model).id)
    admin.create_model(model, federation.base)
    enrol(admin, model, {"a": None}, out)
    assert Site(federation.urls, tokens_in(out)["a"]).whoami().site == "a"
    with pytest.raises(Refused):
        Site(federation.urls, leaked).whoami()


@pytest.mark.parametrize("name", ["Clinic {north}", "}{", "50% a?b#c", "%2F%7B", "a\\b;c+d&e=f", "...", "北京 {1}"])
def test_any_site_that_can_be_enrolled_can_be_capped_rotated_and_revoked(federation, name):
    admin, model = federation.admin, federation.model
    admin.add_site(model, name)
    admin.cap_site(model, name, 5)
    assert Site(federation.urls, admin.rotate_token(model, name)).whoami().site == name
    admin.revoke_token(model, name)
    assert [(site.name, site.max_examples, site.revoked) for site in admin.sites(model)] == [(name, 5, True)]


@pytest.mark.parametrize("since", ["enrolled otherwise", "rotated", "revoked"])
def test_a_repeated_import_leaves_no_dead_token_in_its_file(federation, command, tmp_path, monkeypatch, since):
    admin, model, out = federation.admin, federation.model, tmp_path / "tokens.csv"
    (tmp_path / "sites.csv").write_text("site\na\nb\n")

    async def cut(*_):
        raise Unavailable("the link broke")

    if since == "enrolled otherwise":
        with monkeypatch.context() as patch, pytest.raises(Unavailable):
            patch.setattr("exactmerge.client.roster.enrol_all", cut)
            enrol(admin, model, {"a": None, "b": None}, out)
        admin.add_site(model, "a")
    else:
        enrol(admin, model, {"a": None, "b": None}, out)
        (admin.rotate_token if since == "rotated" else admin.revoke_token)(model, "a")
    dead = tokens_in(out)["a"]
    said = command(federation.cluster, "site", "import", model, tmp_path / "sites.csv", "--out", out)
    assert list(tokens_in(out)) == ["b"] and Site(federation.urls, tokens_in(out)["b"]).whoami().site == "b"
    assert "'a'" in said and dead in (tmp_path / "tokens.csv.dead").read_text()


def test_the_file_of_dead_tokens_keeps_those_of_another_model_and_the_same_site(federation, tmp_path):
    admin, model, out, aside = federation.admin, federation.model, tmp_path / "tokens.csv", tmp_path / "tokens.csv.dead"
    aside.write_text(f"site,token\na,{(earlier := new_site_token('another', 'a'))}\n")
    enrol(admin, model, {"a": None}, out)
    dead = tokens_in(out)["a"]
    admin.revoke_token(model, "a")
    assert enrol(admin, model, {"a": None}, out).dead == ("a",)
    assert earlier in aside.read_text() and dead in aside.read_text()


def test_a_file_of_tokens_that_cannot_be_looked_at_is_not_taken_for_empty(federation, tmp_path):
    enrol(federation.admin, federation.model, {"a": None}, out := tmp_path / "tokens.csv")
    with failing("stat", out), pytest.raises(ExactMergeError, match="Input/output"):
        enrol(federation.admin, federation.model, {"b": None}, out)
    assert list(tokens_in(out)) == ["a"]
