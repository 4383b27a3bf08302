"""A substation that carries out each fresh command exactly once, however often it crashes.

python subscribe.py substation.db north grid/receiver-1
"""

import argparse
import sqlite3

from rankcast import Batch, Begin, Gap, Oldest, Position, StateChange, Subscriber

SCHEMA = """
create table if not exists positions (stream text primary key, position text not null);
create table if not exists breakers (name text primary key, state text not null, operations integer not null);
"""


def carry_out(database: sqlite3.Connection, batch: Batch, max_age: float) -> str:
    # A publisher need not set `valid_for`, so the substation has a limit of its own.
    if not batch.is_fresh(max_age):
        return "refused as stale"
    match batch.payload.decode(errors="replace").split():
        case [breaker, "open" | "closed" as state]:
            database.execute(
                "insert into breakers values (?, ?, 1)"
                " on conflict do update set state = excluded.state, operations = operations + 1",
                (breaker, state),
            )
            return f"{breaker} is {state}"
        case _:
            return "refused as malformed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("database")
    parser.add_argument("stream")
    parser.add_argument("receivers", nargs="+", help="the folders of receivers")
    parser.add_argument("--max-age", type=float, default=10, help="seconds until any command is stale")
    args = parser.parse_args()

    database = sqlite3.connect(args.database)
    database.executescript(SCHEMA)
    # Nodes take a stream's name in any letter case.
    query = "select position from positions where stream = ? collate nocase"
    saved = database.execute(query, (args.stream,)).fetchone()
    start = Position.parse(saved[0]) if saved else Oldest(args.stream)

    with Subscriber(args.receivers, [start]) as subscriber:
        for event in subscriber:
            if isinstance(event, StateChange):
                # A real substation goes to its safe state when the stream is silent.
                print(f"{event.stream} is {event.state.name.lower()}", flush=True)
            if not isinstance(event, Begin | Batch | Gap):
                continue
            # One transaction: after a crash, the effect and the position are both there, or neither.
            with database:
                match event:
                    case Begin():
                        report = f"begins at {event.position.next}"
                    case Batch():
                        report = f"command {event.seq}: {carry_out(database, event, args.max_age)}"
                    case Gap(seqs=seqs) if not seqs:
                        report = f"nothing before command {seqs.start} is vouched for"
                    case Gap():
                        report = f"commands {event.seqs[0]} to {event.seqs[-1]} will never come"
                database.execute("replace into positions values (?, ?)", (event.stream, str(event.position)))
            print(report, flush=True)


if __name__ == "__main__":
    main()
