apiVersion: 1
datasources:
  - name: Lockstep
    uid: lockstep
    type: grafana-postgresql-datasource
    url: $PGHOST:$PGPORT
    user: lockstep
    secureJsonData:
      password: $LOCKSTEP_TOKEN
    jsonData:
      database: lockstep
      postgresVersion: 1400
      sslmode: $PGSSLMODE
