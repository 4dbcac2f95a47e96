{{- define "lockstep.labels" -}}
app.kubernetes.io/name: lockstep
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{/* The domain of each pod's stable name. */}}
{{- define "lockstep.domain" -}}
{{ .Release.Name }}-pods.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "lockstep.catalogMembers" -}}
{{- range $index := until (int .Values.catalog.replicas) -}}
{{ if $index }},{{ end }}{{ $.Release.Name }}-catalog-{{ $index }}.{{ include "lockstep.domain" $ }}:2181
{{- end }}
{{- end }}

{{/* Takes the root context and a group with nodeSelector and tolerations. */}}
{{- define "lockstep.podSpec" -}}
{{- $root := index . 0 }}
{{- $group := index . 1 -}}
# The variables of a Service named lockstep would be read as settings.
enableServiceLinks: false
automountServiceAccountToken: false
terminationGracePeriodSeconds: 45
imagePullSecrets: {{ toJson $root.Values.imagePullSecrets }}
nodeSelector: {{ toJson $group.nodeSelector }}
tolerations: {{ toJson $group.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "lockstep.container" -}}
image: {{ quote .Values.image }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: data, mountPath: /var/lib/lockstep}
  - {name: tmp, mountPath: /tmp}
  {{- if .Values.tlsSecretName }}
  - {name: tls, mountPath: /etc/lockstep/tls, readOnly: true}
  {{- end }}
{{- end }}

{{- define "lockstep.volumes" -}}
- {name: tmp, emptyDir: {}}
{{- with .Values.tlsSecretName }}
- {name: tls, secret: {secretName: {{ quote . }}}}
{{- end }}
{{- end }}

{{- define "lockstep.tlsVariables" -}}
{{- if .Values.tlsSecretName -}}
- {name: LOCKSTEP_TLS_CERTIFICATE, value: /etc/lockstep/tls/tls.crt}
- {name: LOCKSTEP_TLS_PRIVATE_KEY, value: /etc/lockstep/tls/tls.key}
- {name: LOCKSTEP_TLS_TRUSTED_CERTIFICATE, value: /etc/lockstep/tls/ca.crt}
{{- end }}
{{- end }}
