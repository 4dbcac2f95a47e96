"""Object columns that do not fit timestamp[ns]."""

import pandas as pd
import pytest

import lockstep
from lockstep.operations import encode_commit


@pytest.mark.xfail(
    strict=True, raises=OverflowError, reason="journal/bug-python-nanoseconds-out-of-range.md"
)
@pytest.mark.parametrize("zone", [None, "UTC"])
def test_sends_nanoseconds_beside_an_out_of_range_year(zone: str | None) -> None:
    values = [pd.Timestamp(1, tz=zone), pd.Timestamp("9999-12-31", tz=zone)]
    frame = pd.DataFrame({"at": pd.Series(values, dtype=object)})

    assert encode_commit({}, [lockstep.Append("d.t", frame)]).body_chunks
