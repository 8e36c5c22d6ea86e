"""Run asyncpg clients against the PG* environment until they have seen epoch 3, then print the number of committed rows."""

import asyncio

import asyncpg


async def run_terminal(terminal: int) -> int:
    connection = await asyncpg.connect(ssl="require")
    await connection.execute(f"SET app.terminal = {terminal}")
    # The driver caches the type IDs, and checks those inside each binary composite value.
    parcels = [("happy", ["sad"])]
    row_count, epoch = 0, ""
    while epoch != "3":
        async with connection.transaction():
            epoch, setting, result = await connection.fetchrow(
                "INSERT INTO item VALUES ($1) RETURNING current_setting('lagproof.epoch'), current_setting('app.terminal'), $2::parcel[]",
                terminal,
                parcels,
            )
        assert (setting, [tuple(parcel) for parcel in result]) == (str(terminal), parcels)
        row_count += 1
    await connection.close()
    return row_count


async def main() -> None:
    print("processed:", sum(await asyncio.gather(*map(run_terminal, range(4)))))


asyncio.run(main())
