-- Quotients whose scale Lockstep may not know. A refusal is allowed here, but no other value.
g, g / 3 FROM generate_series(0, (SELECT avg(id) FROM events), 0.5) g
s.q / 2, q / 4 / 2, count(*) FROM (SELECT customer_id / 2.0 AS q FROM events) s GROUP BY q, q / 4 HAVING q / 2 > 0 ORDER BY q / 3
CREATE TABLE scratch AS SELECT customer_id, avg(price) AS mean FROM events GROUP BY 1 ;; SELECT mean, mean * 100, mean / 3 FROM scratch
