{{- if .Values.podMonitor.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  # The name becomes the job label, in which the alert rules expect "lockstep".
  name: {{ .Release.Name }}-lockstep
  labels: {{ mergeOverwrite (include "lockstep.labels" . | fromYaml) .Values.podMonitor.labels | toJson }}
spec:
  selector:
    matchLabels: {{- include "lockstep.labels" . | nindent 6 }}
      app.kubernetes.io/component: node
  podMetricsEndpoints:
    - port: http
      authorization:
        credentials: {name: {{ quote .Values.secretName }}, key: metrics-token}
      {{- with .Values.tlsSecretName }}
      scheme: https
      tlsConfig:
        ca: {secret: {name: {{ quote . }}, key: ca.crt}}
        serverName: node.{{ include "lockstep.domain" $ }}
      {{- end }}
{{- end }}
