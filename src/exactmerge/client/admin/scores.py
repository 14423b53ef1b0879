"""The admin's calls for judging a model by its sites' scores."""

from collections.abc import Iterator, Sequence

from exactmerge.client.admin.changing import change
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.transport import route
from exactmerge.client.http.versions import which_version
from exactmerge.client.units import whole_number
from exactmerge.formats.names import check_name, check_site_name
from exactmerge.formats.scores import NewRequest, Score, ScorePage, ScoreReport, ScoreRequest


def _scores(model: str, *segments: str, **query: object) -> str:
    return route("models", check_name(model, "model"), "scores", *segments, **query)


class Scores(Client):
    def scores(self, model: str, version: int | None = None, site: str | None = None) -> list[Score]:
        """Every score that the model has had, or those of one version or site."""
        return [score for page in self.score_pages(model, version, site) for score in page]

    def score_pages(self, model: str, version: int | None = None, site: str | None = None) -> Iterator[list[Score]]:
        """The same, some versions at a time."""
        last = None if version is None else whole_number(version, "the version", 0)
        first: int | None = last or 0
        while first is not None:
            path = _scores(model, first=first, last=last, site=site and check_site_name(site))
            page = self.run(self.transport.get(path, ScorePage))
            yield page.scores
            first = page.next

    def score_report(
        self, model: str, metric: str | None = None, versions: Sequence[int] | None = None, against: int | None = None
    ) -> ScoreReport:
        """One metric by site and version. `metric` may end in :min or :max, to say which way is better."""
        listed = ",".join(str(whole_number(each, "a version", 0)) for each in versions) if versions else None
        path = _scores(model, "report", metric=metric, versions=listed, against=against)
        return self.run(self.transport.get(path, ScoreReport))

    def request_scores(
        self, model: str, versions: int | str | Sequence[int | str], sites: Sequence[str] | None = None
    ) -> list[ScoreRequest]:
        """Ask these sites, or all, to score kept versions, "best" or "held". Returns the open requests.

        A held version needs `sites`, and only they may fetch it.
        """
        wanted = versions if isinstance(versions, Sequence) and not isinstance(versions, str) else [versions]
        names = None if sites is None else list(map(check_site_name, [sites] if isinstance(sites, str) else sites))
        request = NewRequest(list(map(which_version, wanted)), names)
        return self.run(change(self.transport, "POST", _scores(model, "requests"), list[ScoreRequest], request))

    def cancel_requests(self, model: str) -> None:
        self.run(change(self.transport, "DELETE", _scores(model, "requests"), object))
