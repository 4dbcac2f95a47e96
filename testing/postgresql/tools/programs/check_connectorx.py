"""Reads a table with each protocol of connectorx. The arguments are a URI and a dataset."""

import sys

import connectorx

uri, dataset = sys.argv[1:]
query = f"SELECT * FROM {dataset}.events JOIN {dataset}.vehicles USING (vehicle_id)"
for frame in (
    connectorx.read_sql(uri, query),
    connectorx.read_sql(uri, query, protocol="csv"),
    connectorx.read_sql(uri, query, protocol="cursor"),
    connectorx.read_sql(uri, query, partition_on="vehicle_id", partition_num=2),
):
    assert frame.groupby("depot")["distance_m"].sum().to_dict() == {"North": 300, "South": 300}
    assert frame["event_time"].min().hour == 8
