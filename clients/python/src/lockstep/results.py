"""Reads the Arrow stream of a query's result."""

import http.client
import re

import pyarrow as pa

from lockstep.operations import ARROW_STREAM
from lockstep.transport import FailedResponseError

RESULT_HEADERS = {"Accept": ARROW_STREAM, "Lockstep-Stream-Errors": "true"}

# A complete stream ends with zero bytes, so no value can be taken for this line.
_ERROR_LINE = re.compile(rb"\nLockstep-Error: ([45]\d\d) (\{[^\n]*\})\n\Z")
_MAX_ERROR_LINE_BYTES = 16 << 10


class _CompleteStream:
    """Fails at the end of its input, which pyarrow would take for the end of the result."""

    closed = False

    def __init__(self, response: http.client.HTTPResponse) -> None:
        self._response = response
        self._tail = b""
        self.has_failed = False

    def read(self, byte_count: int) -> bytes:
        data = self._read_bytes(byte_count)
        if len(data) < byte_count:
            raise http.client.HTTPException("the result stream ended before its last batch")
        return data

    def check_end(self) -> None:
        """Reads the remainder, and raises the error with which the node has ended the stream."""
        while self._read_bytes(_MAX_ERROR_LINE_BYTES):
            pass
        if match := _ERROR_LINE.search(self._tail):
            raise FailedResponseError(int(match[1]), match[2])

    def _read_bytes(self, byte_count: int) -> bytes:
        try:
            data = self._response.read(byte_count)
        except (OSError, http.client.HTTPException):
            self.has_failed = True
            raise
        self._tail = (self._tail + data[-_MAX_ERROR_LINE_BYTES:])[-_MAX_ERROR_LINE_BYTES:]
        return data


def read_table(response: http.client.HTTPResponse) -> pa.Table:
    """Raises ``FailedResponseError`` if the statement has failed after its first batch."""
    stream = _CompleteStream(response)
    try:
        table = pa.ipc.open_stream(pa.PythonFile(stream, mode="r")).read_all()
    except (pa.ArrowException, OSError, http.client.HTTPException):
        # pyarrow takes the error line for a damaged batch. After a failure of the connection,
        # no line can follow.
        if not stream.has_failed:
            stream.check_end()
        raise
    stream.check_end()
    return table
