"""asyncpg, which prepares every statement and uses binary formats."""

import asyncio
import io

import asyncpg
import pytest
import sqlalchemy as sa
from sqlalchemy.ext.asyncio import create_async_engine

from differential.servers import Node


def test_pool_binds_parameters_and_resets_connections(node: Node, dataset: str) -> None:
    async def run_queries() -> None:
        async with asyncpg.create_pool(node.uri) as pool:
            insert = f"INSERT INTO {dataset}.vehicles VALUES ($1, $2)"
            await pool.executemany(insert, [(1, "a"), (2, None)])
            update = f"UPDATE {dataset}.vehicles SET depot = $1 WHERE vehicle_id = ANY($2)"
            assert await pool.execute(update, "b", [2, 3]) == "UPDATE 1"
            select = f"SELECT array_agg(vehicle_id) FROM {dataset}.vehicles WHERE depot = ANY($1)"
            assert await pool.fetchval(select, ["b"]) == [2]
            version = await pool.fetchval("SELECT lockstep_version()")
            await pool.execute(f"SET lockstep.version = {version}")
            assert await pool.fetchval("SHOW lockstep.version") == ""

    asyncio.run(run_queries())


def test_binds_parameters_without_statement_cache(node: Node, dataset: str) -> None:
    async def run_queries() -> None:
        connection = await asyncpg.connect(node.uri, statement_cache_size=0)
        insert = f"INSERT INTO {dataset}.vehicles VALUES ($1, $2)"
        await connection.executemany(insert, [(1, None), (2, "b"), (3, "c")])
        async with connection.transaction():
            update = f"UPDATE {dataset}.vehicles SET depot = $1 WHERE vehicle_id = ANY($2)"
            assert await connection.execute(update, "d", [3, 4]) == "UPDATE 1"
        select = f"SELECT * FROM {dataset}.vehicles WHERE vehicle_id < $1 ORDER BY 1"
        rows = await connection.fetch(select, 7)
        assert [tuple(row) for row in rows] == [(1, None), (2, "b"), (3, "d")]
        await connection.close()

    asyncio.run(run_queries())


def test_copies_and_nests_transactions(node: Node, dataset: str) -> None:
    async def run_queries() -> None:
        connection = await asyncpg.connect(node.uri, server_settings={"search_path": dataset})
        async with connection.transaction():
            await connection.copy_records_to_table("vehicles", records=[(1, "a,b"), (2, None)])
            with pytest.raises(asyncpg.UniqueViolationError):
                async with connection.transaction():
                    await connection.copy_records_to_table("vehicles", records=[(3, ""), (1, "")])
            cursor = connection.cursor("SELECT vehicle_id FROM vehicles ORDER BY 1", prefetch=3)
            assert [row[0] async for row in cursor] == [1, 2, 7, 8]
        output = io.BytesIO()
        query = "SELECT * FROM vehicles WHERE vehicle_id < $1 ORDER BY 1"
        await connection.copy_from_query(query, 7, output=output, format="csv")
        assert output.getvalue() == b'1,"a,b"\n2,\n'
        await connection.close()

    asyncio.run(run_queries())


def test_sqlalchemy_reflects_and_reads(node: Node, dataset: str) -> None:
    async def run_queries() -> None:
        engine = create_async_engine(node.uri.replace("postgresql", "postgresql+asyncpg", 1))
        async with engine.connect() as connection:
            metadata = sa.MetaData(schema=dataset)
            await connection.run_sync(metadata.reflect)
            rows = await connection.execute(metadata.tables[f"{dataset}.vehicles"].select())
            assert sorted(rows) == [(7, "North"), (8, "South")]
        await engine.dispose()

    asyncio.run(run_queries())
