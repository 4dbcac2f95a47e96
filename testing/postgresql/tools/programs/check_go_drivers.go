// Writes and reads with pgx and lib/pq, the drivers of Grafana. The arguments are a URI and a dataset.
package main

import (
	"context"
	"database/sql"
	"fmt"
	"os"

	"github.com/jackc/pgx/v4"
	_ "github.com/lib/pq"
)

func requireValue[T any](value T, err error) T {
	assertEqual(err, nil)
	return value
}

func assertEqual(actual, expected any) {
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		panic(fmt.Sprintf("actual=%v, expected=%v", actual, expected))
	}
}

func main() {
	ctx := context.Background()
	uri := os.Args[1] + "?sslmode=disable&search_path=" + os.Args[2]
	connection := requireValue(pgx.Connect(ctx, uri))
	var version string
	assertEqual(connection.QueryRow(ctx, "SELECT lockstep_version()::text").Scan(&version), nil)

	transaction := requireValue(connection.Begin(ctx))
	requireValue(transaction.Exec(ctx, "INSERT INTO vehicles VALUES ($1, $2)", 1, "a"))
	rows := pgx.CopyFromRows([][]any{{2, "b"}, {3, nil}})
	columns := []string{"vehicle_id", "depot"}
	assertEqual(requireValue(transaction.CopyFrom(ctx, pgx.Identifier{"vehicles"}, columns, rows)), 2)
	savepoint := requireValue(transaction.Begin(ctx))
	requireValue(savepoint.Exec(ctx, "DELETE FROM vehicles"))
	assertEqual(savepoint.Rollback(ctx), nil)
	assertEqual(transaction.Commit(ctx), nil)

	var depots []string
	query := "SELECT array_agg(depot ORDER BY depot) FROM vehicles WHERE vehicle_id = ANY($1)"
	assertEqual(connection.QueryRow(ctx, query, []int64{1, 2}).Scan(&depots), nil)
	assertEqual(depots, []string{"a", "b"})

	// Grafana sends a panel's statements as one string.
	panel := "SET LOCAL lockstep.version = " + version + "; SELECT count(*) FROM vehicles"
	results := requireValue(connection.PgConn().Exec(ctx, panel).ReadAll())
	assertEqual(string(results[1].Rows[0][0]), 2)
	pool := requireValue(sql.Open("postgres", uri))
	var rowCount int
	assertEqual(pool.QueryRow(panel).Scan(&rowCount), nil)
	assertEqual(rowCount, 2)
	assertEqual(pool.QueryRow("SELECT count(*) FROM vehicles").Scan(&rowCount), nil)
	assertEqual(rowCount, 5)
}
