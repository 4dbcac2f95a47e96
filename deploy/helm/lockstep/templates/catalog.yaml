{{- if not .Values.catalog.externalAddress }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-catalog
  labels: {{- include "lockstep.labels" . | nindent 4 }}
spec:
  replicas: {{ .Values.catalog.replicas }}
  serviceName: {{ .Release.Name }}-pods
  # No member is ready before it has reached the others.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "lockstep.labels" . | nindent 6 }}
      app.kubernetes.io/component: catalog
  template:
    metadata:
      labels: {{- include "lockstep.labels" . | nindent 8 }}
        app.kubernetes.io/component: catalog
    spec:
      {{- include "lockstep.podSpec" (list . .Values.catalog) | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "lockstep.labels" . | nindent 18 }}
                  app.kubernetes.io/component: catalog
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "lockstep.labels" . | nindent 14 }}
              app.kubernetes.io/component: catalog
      containers:
        - name: catalog
          {{- include "lockstep.container" . | nindent 10 }}
          args:
            - catalog
            - --members={{ include "lockstep.catalogMembers" . }}
            - --member-index=$(POD_INDEX)
          env:
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: LOCKSTEP_SECRET
              valueFrom: {secretKeyRef: {name: {{ quote .Values.secretName }}, key: catalog-secret}}
            {{- include "lockstep.tlsVariables" . | nindent 12 }}
          ports:
            - {name: catalog, containerPort: 2181}
          resources: {{ toJson .Values.catalog.resources }}
          # A member opens this port once it has caught up.
          readinessProbe:
            tcpSocket: {port: catalog}
            periodSeconds: 3
      volumes: {{- include "lockstep.volumes" . | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.catalog.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ .Values.catalog.storageSize }}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-catalog
  labels: {{- include "lockstep.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "lockstep.labels" . | nindent 6 }}
      app.kubernetes.io/component: catalog
{{- end }}
