"""Sends each JSON request on standard input through the client, and prints its reply.

Requests and replies have the forms of the HTTP API, and an ``id``. The arguments are node URLs.
"""

import datetime
import json
import os
import sys
import threading
import traceback
from typing import Any

import pyarrow as pa

import lockstep

SCHEMA = pa.schema([(name, pa.int64()) for name in ("id", "bucket", "amount", "note")])
CLIENT = lockstep.Client(sys.argv[1:], os.environ["LOCKSTEP_TOKEN"])
OUTPUT_LOCK = threading.Lock()


def decode_operation(operation: dict[str, Any]) -> lockstep.Operation:
    data = pa.Table.from_pylist(operation.get("rows", []), SCHEMA)
    match operation["op"]:
        case "append":
            return lockstep.Append(operation["table"], data)
        case "upsert":
            return lockstep.Upsert(operation["table"], data)
        case "overwrite":
            return lockstep.Overwrite(operation["table"], operation["where"], data)
        case "delete":
            return lockstep.Delete(operation["table"], operation["where"])
        case _:
            return lockstep.Sql(operation["sql"])


def send_commit(request: dict[str, Any]) -> dict[str, Any]:
    result = CLIENT.commit(
        request["key"],
        list(map(decode_operation, request["operations"])),
        base_version=request.get("base_version"),
        reads=[lockstep.Read(**read) for read in request.get("reads", [])],
    )
    return {"version": result.version, "replayed": result.replayed}


def send_query(request: dict[str, Any]) -> dict[str, Any]:
    (statement,) = request.pop("statements")
    sql = statement["sql"]
    if "pin" in request:
        sql += f" /* lockstep pin='{request.pop('pin')}' */"
    if "timestamp" in request:
        request["timestamp"] = datetime.datetime.fromisoformat(request["timestamp"])
    result = CLIENT.query(sql, **request)
    columns = [{"name": name} for name in result.table.column_names]
    rows = [list(row.values()) for row in result.table.to_pylist()]
    return {"version": result.version, "results": [{"columns": columns, "rows": rows}]}


def handle_request(request: dict[str, Any]) -> None:
    reply = {"id": request.pop("id")}
    try:
        reply |= send_commit(request) if "key" in request else send_query(request)
    except lockstep.LockstepError as error:
        reply |= {"code": error.code, "message": error.message}
    except Exception as error:
        reply |= {"code": type(error).__name__, "message": traceback.format_exc()}
    with OUTPUT_LOCK:
        # The sum of a BIGINT column arrives as a Decimal.
        print(json.dumps(reply, default=int), flush=True)


for line in sys.stdin:
    threading.Thread(target=handle_request, args=[json.loads(line)], daemon=True).start()
