"""The hours of the day in which a site may train. No I/O."""

import re
from datetime import datetime, timedelta
from typing import NamedTuple

from exactmerge.errors import Refused, quote

DAY_MINUTES = 24 * 60
_TIME = r"\s*([01]?[0-9]:[0-5][0-9]|2[0-3]:[0-5][0-9]|24:00)\s*"


def _minute(time: str) -> int:
    hour, minute = map(int, time.split(":"))
    return (60 * hour + minute) % DAY_MINUTES


class Hours(NamedTuple):
    start: int  # in minutes after midnight
    end: int

    @classmethod
    def parse(cls, text: str) -> "Hours":
        if not (found := re.fullmatch(f"{_TIME}[-\N{EN DASH}]{_TIME}", text)):
            raise Refused(f"{quote(text)} is not two times of day, such as 20:00-06:00")
        hours = cls(*map(_minute, found.groups()))
        if hours.start == hours.end:
            raise Refused("the hours end as they begin; to train all day, leave --hours out")
        return hours

    def contain(self, moment: datetime) -> bool:
        """By the clock on the wall, so they follow daylight saving time."""
        return (60 * moment.hour + moment.minute - self.start) % DAY_MINUTES < (self.end - self.start) % DAY_MINUTES

    def day_of(self, moment: datetime) -> str:
        """The date on which they last began."""
        return str((moment - timedelta(minutes=self.start)).date())

    def __str__(self) -> str:
        return "-".join(f"{minute // 60:02}:{minute % 60:02}" for minute in self)
