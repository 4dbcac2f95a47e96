apiVersion: 1
providers:
  - name: Lockstep
    type: file
    options:
      path: $GF_PATHS_PROVISIONING/dashboards
