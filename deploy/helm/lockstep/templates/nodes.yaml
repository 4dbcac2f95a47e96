{{- range $name, $overrides := .Values.nodeGroups }}
{{- $group := deepCopy $.Values.nodeDefaults }}
{{- range $key, $value := $overrides }}{{ $_ := set $group $key $value }}{{ end }}
{{- $scheme := ternary "HTTP" "HTTPS" (empty $.Values.tlsSecretName) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "lockstep.labels" $ | nindent 4 }}
spec:
  replicas: {{ $group.replicas }}
  serviceName: {{ $.Release.Name }}-pods
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "lockstep.labels" $ | nindent 6 }}
      app.kubernetes.io/component: node
      lockstep.dev/group: {{ $name }}
  template:
    metadata:
      labels: {{- include "lockstep.labels" $ | nindent 8 }}
        app.kubernetes.io/component: node
        lockstep.dev/group: {{ $name }}
    spec:
      {{- include "lockstep.podSpec" (list $ $group) | nindent 6 }}
      serviceAccountName: {{ $.Release.Name }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "lockstep.labels" $ | nindent 14 }}
              lockstep.dev/group: {{ $name }}
      containers:
        - name: node
          {{- include "lockstep.container" $ | nindent 10 }}
          # Unlike a variable, a flag with a wrong name is an error.
          args:
            - node
            - --name=$(POD_NAME)
            - --advertised-host=$(POD_NAME).{{ include "lockstep.domain" $ }}
            - --catalog={{ $.Values.catalog.externalAddress | default (include "lockstep.catalogMembers" $) }}
            {{- range $key, $value := mergeOverwrite (deepCopy $.Values.settings) $group.settings }}
            - {{ printf "--%s=%v" $key (ternary (int64 $value) $value (kindIs "float64" $value)) | quote }}
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: LOCKSTEP_JAVA_OPTS, value: {{ quote $group.javaOptions }}}
            {{- range list "cluster-secret" "catalog-secret" "admin-token" "store-access-key-id" "store-secret-access-key" }}
            - name: LOCKSTEP_{{ . | upper | replace "-" "_" }}
              valueFrom:
                secretKeyRef: {name: {{ quote $.Values.secretName }}, key: {{ . }}, optional: {{ hasPrefix "store-" . }}}
            {{- end }}
            {{- include "lockstep.tlsVariables" $ | nindent 12 }}
          ports:
            - {name: http, containerPort: 7400}
            - {name: postgresql, containerPort: 7401}
            - {name: rpc, containerPort: 7402}
          resources: {{ toJson $group.resources }}
          # A starting node waits out an outage of the store or the catalog.
          startupProbe:
            httpGet: {path: /health, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /health, port: http, scheme: {{ $scheme }}}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: http, scheme: {{ $scheme }}}
            periodSeconds: 3
            timeoutSeconds: 3
          # The node refuses requests after SIGTERM, so the Service must drop it first.
          lifecycle:
            preStop: {exec: {command: [sleep, "5"]}}
      volumes:
        # A node's disk holds only caches.
        - {name: data, emptyDir: {}}
        {{- include "lockstep.volumes" $ | nindent 8 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "lockstep.labels" $ | nindent 4 }}
spec:
  maxUnavailable: 10%
  selector:
    matchLabels: {{- include "lockstep.labels" $ | nindent 6 }}
      lockstep.dev/group: {{ $name }}
{{- end }}
