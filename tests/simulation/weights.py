"""How many modelled bytes a real byte stands for."""

from collections.abc import Iterator

from exactmerge.formats import pack


class Weigher:
    """Follows one stream. Tensors are scaled up. HTTP, JSON and a pack's header have their full size already."""

    def __init__(self, scale: int) -> None:
        self._scale, self._header_left = scale, 0

    def runs(self, data: bytes) -> Iterator[tuple[bytes, int]]:
        """The data in pieces, each with the weight of its bytes."""
        while data:
            end, weight = self._first_run(data)
            yield data[:end], weight
            data = data[end:]

    def size(self, data: bytes) -> int:
        return sum(len(run) * weight for run, weight in self.runs(data))

    def _first_run(self, data: bytes) -> tuple[int, int]:
        if self._scale == 1:
            return len(data), 1
        if not self._header_left and data.startswith(pack.MAGIC) and len(data) >= pack.PREFIX.size:
            self._header_left = pack.header_size(data)
        if self._header_left:
            end = min(self._header_left, len(data))
            self._header_left -= end
            return end, 1
        if (end := data.find(b"\r\n\r\n")) > 0 and data[:end].isascii():
            return end + 4, 1
        end = found if (found := data.find(pack.MAGIC, 1)) > 0 else len(data)
        return end, 1 if data[:end].isascii() and 0 not in data[:end] else self._scale
